"""Chooses names, types and expressions that fit the catalog of embedded DuckDB."""

import dataclasses
import itertools

from tests.differential import state, values

SCHEMAS = ["main", "ops", "sales"]
# The last two are also the names of built-in types.
USER_TYPES = ["level", "code", '"json"', '"uuid"']
TYPE_DEFINITIONS = ["ENUM('low', 'high')", "INTEGER", "VARCHAR", "STRUCT(a INTEGER, b VARCHAR)"]
MACROS = ["scale", "shift"]
VIEWS = ["view_a", "view_b"]
INDEXES = ["index_a", "index_b", "index_c"]
TRIGGERS = ["trigger_a", "trigger_b"]
VOLATILE_DEFAULTS = {
    "UUID": ["uuid()", "uuidv7()"],
    "DOUBLE": ["random()", "random() + 1"],
    "TIMESTAMPTZ": ["now()", "current_timestamp"],
    "VARCHAR": ["uuid()::VARCHAR", "now()::VARCHAR", "txid_current()::VARCHAR"],
}


@dataclasses.dataclass
class Table:
    schema: str
    name: str
    # The name in statements, which has no schema if the session finds the table without it.
    path: str
    columns: list[tuple[str, str]]
    generated_names: list[str]

    @property
    def stable_columns(self):
        return state.select_stable(self.columns)

    @property
    def writable_columns(self):
        """Excludes `id`."""
        excluded_names = ["id", *self.generated_names]
        return [column for column in self.stable_columns if column[0] not in excluded_names]


class Chooser:
    """Each choice of a name is from the catalog as the session of `executor` sees it."""

    def __init__(self, random, executor):
        self.random, self.executor = random, executor
        self.name_numbers, self.next_id = itertools.count(1), 1
        self.cached_step_count, self.cached_rows = None, {}

    def choose(self, *options):
        return self.random.choice(options)

    def choose_optional(self, text, probability=0.5):
        return text if self.random.random() < probability else ""

    def create_name(self, prefix):
        return f"{prefix}{next(self.name_numbers)}"

    def query_catalog(self, sql):
        """Repeats no query before the next step."""
        step_count = self.executor.counts.total()
        if step_count != self.cached_step_count:
            self.cached_step_count, self.cached_rows = step_count, {}
        if sql not in self.cached_rows:
            self.cached_rows[sql] = self.executor.reference.execute(sql).fetchall()
        return self.cached_rows[sql]

    def list_tables(self):
        return self.query_catalog(
            "SELECT schema_name, table_name, current_schema() FROM duckdb_tables() "
            f"WHERE {state.USER_OBJECTS} AND table_name <> 'held' ORDER BY ALL"
        )

    def choose_table(self, is_updated=False):
        """Raises IndexError if there is none."""
        tables = [row for row in self.list_tables() if not (is_updated and "log_" in row[1])]
        return self.describe_table(*self.random.choice(tables))

    def find_table(self, name):
        """Raises IndexError if it does not exist."""
        rows = [row for row in self.list_tables() if row[1] == name]
        return self.describe_table(*self.choose(*rows))

    def describe_table(self, schema, name, current_schema):
        is_short = schema == current_schema and self.random.random() < 0.7
        path = name if is_short else f"{schema}.{name}"
        columns = state.describe_table(self.executor.reference, path)
        generated_names = [name for name, _ in columns if name.startswith("generated_")]
        return Table(schema, name, path, columns, generated_names)

    def count_keys(self, table):
        rows = self.query_catalog(
            "SELECT schema_name, table_name FROM duckdb_indexes() WHERE is_unique UNION ALL "
            "SELECT schema_name, table_name FROM duckdb_constraints() "
            "WHERE constraint_type IN ('PRIMARY KEY', 'UNIQUE')"
        )
        return rows.count((table.schema, table.name))

    def choose_sequence(self):
        """Returns the name, and the name with the schema."""
        return self.random.choice(
            self.query_catalog(
                "SELECT sequence_name, schema_name || '.' || sequence_name "
                f"FROM duckdb_sequences() WHERE {state.USER_OBJECTS} ORDER BY ALL"
            )
        )

    def qualify_name(self, name):
        return self.choose(name, name, name, name, f"main.{name}", f"ops.{name}")

    def choose_name(self, names):
        return self.qualify_name(self.random.choice(names))

    def choose_type(self):
        draw = self.random.random()
        if draw < 0.12:
            return self.choose_name(USER_TYPES[:2])
        if draw < 0.14:
            return self.choose(f"ops.{self.choose(*USER_TYPES)}", "level[]", "STRUCT(a level)")
        return self.choose(*(values.COMMON_TYPES if draw < 0.55 else values.list_literals()))

    def choose_rare_type(self):
        """Favors the types whose values Arrow does not represent directly."""
        return self.choose(*self.choose(values.list_literals(), values.INDIRECT_TYPES))

    def choose_literal(self, type_name):
        type_name = {"TIMESTAMPTZ": "TIMESTAMP", "level": "ENUM('low', 'high')"}.get(
            type_name, type_name
        )
        return values.choose_literal(self.random, type_name)

    def choose_negative_zero(self, table, type_name):
        """Usually returns "". An UPDATE between 0.0 and -0.0 has no defined result in DuckDB."""
        is_allowed = type_name == "DOUBLE" and "log_" in table.name
        return self.choose_optional("'-0.0'::DOUBLE", 0.2) if is_allowed else ""

    def choose_number(self, operand="id"):
        """Returns an expression that may depend on macros and on the session."""
        return self.choose(
            f"{operand} % 7",
            f"{operand} + 1",
            f"{self.choose_name(MACROS)}({operand})",
            f"{self.choose_name(MACROS)}({operand})",
            f"{operand} * coalesce(getvariable('factor'), 2)",
            f"{operand} + hour(TIMESTAMPTZ '2027-01-01 10:00:00+00')",
            f"{operand} + year(TIMESTAMPTZ '2027-01-01 10:00:00+00')",
            f"{operand} + length(current_schema())",
            f"{operand} + length(current_setting('TimeZone'))",
            f"{operand} + enum_code('high'::level)",
        )

    def choose_condition(self):
        bound = self.random.randrange(self.next_id)
        return self.choose(f"id % 3 = {bound % 3}", f"id = {bound}", f"id > {bound}", "id % 5 = 0")

    def reserve_ids(self, count):
        """Returns the first. Sometimes the ids are old ones, which a key must refuse."""
        if self.random.random() < 0.08:
            return self.random.randrange(self.next_id)
        self.next_id += count
        return self.next_id - count

    def choose_rows(self, table, first_id=None, max_count=4):
        """Returns a column list and VALUES."""
        columns = [column for column in table.writable_columns if self.random.random() < 0.8]
        count = self.random.randint(1, max_count)
        first_id = self.reserve_ids(count) if first_id is None else first_id
        rows = []
        for index in range(count):
            literals = (
                self.choose_negative_zero(table, kind) or self.choose_literal(kind)
                for _, kind in columns
            )
            rows.append(", ".join([str(first_id + index), *literals]))
        names = ", ".join(["id", *(name for name, _ in columns)])
        return f"({names}) VALUES ({'), ('.join(rows)})"

    def choose_column_definition(self, is_plain=False):
        draw = 1 if is_plain else self.random.random()
        if draw < 0.12:
            type_name = self.choose(*VOLATILE_DEFAULTS)
            default = self.choose(*VOLATILE_DEFAULTS[type_name])
            return f"{self.create_name('volatile_')} {type_name} DEFAULT {default}"
        if draw < 0.24:
            name, path = self.choose_sequence()
            return f"{self.create_name(f'serial_{name}_')} BIGINT DEFAULT nextval('{path}')"
        if draw < 0.29:
            expression = self.choose("id * 2", "id * 2", "abs(id)", "scale(id)")
            return f"{self.create_name('generated_')} AS ({expression})"
        name, type_name = self.create_name("c"), self.choose_type()
        if draw < 0.39:
            return f"{name} BIGINT DEFAULT ({self.choose_number('3')})"
        if draw < 0.43:
            return f"{name} VARCHAR {self.choose('COLLATE NOCASE', 'USING COMPRESSION zstd')}"
        if draw < 0.47:
            return f"{name} INTEGER {self.choose('UNIQUE', f'CHECK ({name} <> 7)')}"
        literal = self.choose_literal(type_name)
        default = self.choose(f"({literal})", f"({literal})::{type_name}")
        suffix = self.choose(*[""] * 6, f"DEFAULT {default}", f"DEFAULT {default} NOT NULL")
        return f"{name} {type_name} {suffix}"

    def select_rows(self, table, columns):
        """Returns a query whose order does not depend on the order of `table`."""
        order = f"id, {state.format_row(table.stable_columns)}"
        names = "".join(f", {name}" for name, _ in columns)
        source = f"(FROM {table.path} ORDER BY {order} LIMIT 12)"
        first_id = self.reserve_ids(13)
        return (
            f"SELECT {first_id} + row_number() OVER (ORDER BY {order}) AS id{names} "
            f"FROM {source} ORDER BY 1"
        )
