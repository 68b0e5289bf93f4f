"""Column types, and SQL expressions and Arrow batches with values for them."""

import functools

import duckdb
import pyarrow as pa

DUCKDB_CONFIG = {
    "threads": 1,
    "async_threads": 0,
    "autoinstall_known_extensions": False,
}

TIMESTAMPS = ["2027-01-01 10:00:00", "2027-03-14 02:30:00.123456", "1969-12-31 23:59:59.5"]
NUMBERS = ["0", "1", "7", "12", "100"]
# Values beside the extremes of `test_all_types`.
ORDINARY_TEXTS = {
    "INTEGER": NUMBERS,
    "BIGINT": NUMBERS,
    "DOUBLE": ["0.5", "nan", "2.5", "1e-7"],
    "DECIMAL(18,6)": ["1.5", "12.345678"],
    "VARCHAR": ["low", "high", "12", "", "O'Neil", "a text of more than twelve bytes", "LOW"],
    "DATE": ["2027-01-01", "infinity"],
    "TIMESTAMP": TIMESTAMPS,
    "TIMESTAMP WITH TIME ZONE": TIMESTAMPS,
    "INTERVAL": ["1 day", "3000000 hours", "14 months 3 microseconds"],
    "INTERVAL[]": ["[1 day, NULL]", "[3000000 hours]"],
    "JSON": ['{"a": [1, 2]}', "null", "3"],
    "MAP(INTEGER, INTEGER)": ["{1=2, 3=NULL}", "{}"],
    "TIMESTAMP WITH TIME ZONE[]": ["['2027-01-01 10:00:00', NULL]"],
    "ENUM('low', 'high')": ["low", "high"],
}
EXPRESSIONS = {
    "VARIANT": ["1::VARIANT", "'text'::VARIANT", "{'a': [1.5]}::VARIANT", "DATE '2027-01-01'"],
    'UNION("name" VARCHAR, age SMALLINT)': ["union_value(age := 5::SMALLINT)", "'Frank'"],
}
COMMON_TYPES = ["INTEGER", "BIGINT", "VARCHAR", "DOUBLE", "TIMESTAMP", "TIMESTAMPTZ"]
INDIRECT_TYPES = [*EXPRESSIONS, "MAP(INTEGER, INTEGER)", "INTERVAL", "INTERVAL[]", "BIGNUM", "BIT"]

# What clients send instead of a column's own type: (words of that type, SQL, Arrow cast).
FOREIGN_SOURCES = [
    (("INT", "DECIMAL", "FLOAT", "BOOL", "VARIANT"), "2.5::DOUBLE", None),
    (("INT", "DECIMAL", "FLOAT", "VARCHAR"), "(range * 1.005 - 2)::DOUBLE", None),
    (("INT", "DECIMAL", "DOUBLE"), "range * 100", None),
    (("INT", "DECIMAL", "DOUBLE", "VARIANT"), "12.345", None),
    (("TIME", "DATE", "VARCHAR", "VARIANT"), "TIMESTAMP '2027-01-01 23:30:00'", None),
    (("TIME", "DATE", "VARCHAR"), "TIMESTAMPTZ '2027-01-01 01:30:00+00'", None),
    (("TIME", "DATE"), "1799393415123456789", "timestamp[ns]"),
    (("TIMESTAMP WITH",), "1800000000000000000", "timestamp[ms]"),
    (("TIMESTAMP",), "DATE '2027-07-01'", None),
    (("TIME ZONE[]",), "[TIMESTAMP '2027-01-01 10:00:00']", None),
    (("INTERVAL",), "10000000000", "duration[s]"),
    (("INTERVAL",), "range * 1500", "duration[ns]"),
    (("MAP",), "{'1': 5, '01': 6}", None),
    (("MAP", "VARIANT", "JSON"), "{'1': 5, '2': 6}", None),
    (("MAP",), "MAP {'1': 5, '01': 6}", None),
    (("STRUCT",), "{'b': 'x', 'a': 1}", None),
    (("STRUCT",), "{'a': 1}", None),
    (("INTEGER[",), "[1.5::DOUBLE, 2, NULL]", None),
    (("VARIANT", "JSON", "VARCHAR"), "json_object('key' || range % 5, range)", None),
    (("VARCHAR", "BLOB", "ENUM"), "'low'", "large_string"),
    (("VARCHAR", "BLOB", "UUID"), "'\\xFF\\x00'::BLOB", None),
    (("",), "NULL", "null"),
]


def quote_text(text):
    return "'" + text.replace("'", "''").replace("\0", "") + "'"


@functools.cache
def connect_scratch():
    connection = duckdb.connect(config=DUCKDB_CONFIG)
    connection.execute("SET TimeZone = 'UTC'; SET arrow_lossless_conversion = true")
    return connection


@functools.cache
def list_literals():
    """Returns expressions by type name, for every type that a table can store."""
    connection = connect_scratch()
    columns = connection.execute("DESCRIBE FROM test_all_types()").fetchall()
    rows = connection.execute("SELECT COLUMNS(*)::VARCHAR FROM test_all_types()").fetchall()
    texts = {name: list(values) for name, values in ORDINARY_TEXTS.items()}
    for (name, type_name, *_), *extremes in zip(columns, *rows, strict=True):
        if name not in ("large_enum", "empty_struct", "tuple"):
            texts.setdefault(type_name, []).extend(text for text in extremes if text is not None)
    return {name: list(map(quote_text, values)) for name, values in texts.items()} | EXPRESSIONS


def choose_literal(random, type_name):
    literals = list_literals().get(type_name)
    if literals is None and type_name.startswith("ENUM"):
        literals = type_name.partition("(")[2].partition(")")[0].split(", ")
    return random.choice(literals) if literals and random.random() < 0.92 else "NULL"


def choose_batch_column(random, type_name):
    """Returns an expression over `range`, and an Arrow type to cast it to, or None."""
    draw = random.random()
    if draw < 0.3:
        sources = [source for source in FOREIGN_SOURCES if any(w in type_name for w in source[0])]
        return random.choice(sources)[1:]
    is_text = draw < 0.45 or type_name == "VARIANT"
    first, second = (
        f"({choose_literal(random, type_name)})::{'VARCHAR' if is_text else type_name}"
        for _ in range(2)
    )
    return f"[{first}, {second}][range % 2 + 1]", None


def create_batch(step):
    table = connect_scratch().sql(step.sql).to_arrow_table().combine_chunks()
    for name, arrow_type in step.casts.items():
        column = pa.nulls(len(table)) if arrow_type == "null" else table[name].cast(arrow_type)
        table = table.set_column(table.column_names.index(name), name, column)
    return table
