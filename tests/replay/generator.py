"""Generates seeded programs: transactions, with seals and failovers between them.

Each random draw is part of what a seed means, so a new draw changes every program.
"""

import copy
import random

from tests.replay.column_types import COMPRESSIONS, NEW_TYPES, OTHER_TYPES, SIMPLE_TYPES, TYPES


class Generator:
    def __init__(self, seed, row_group_size, storage_version):
        self.random = random.Random(seed)
        choice = self.random.choice
        self.group_rows = row_group_size or choice([2048, 4096, 6144, 6144])
        self.config = {
            "seed": seed,
            "row_group_size": self.group_rows,
            "threads": choice([1, 2, 2]),
            "storage_version": choice(["v2.0.0"] * 7 + ["v1.5.0", "v1.4.0", "v1.2.0"]),
        }
        self.config["storage_version"] = storage_version or self.config["storage_version"]
        self.types = list(SIMPLE_TYPES) * 3 + ["VARCHAR"] * 5
        if self.draw_boolean(0.6):
            self.types += list(OTHER_TYPES) + (
                list(NEW_TYPES) if self.config["storage_version"] >= "v1.5" else []
            )
        if self.draw_boolean(
            0.5
        ):  # Swarm testing: a program that has few features combines them more often.
            families = [
                ["VARCHAR", "VARCHAR "],
                [name for name in OTHER_TYPES if name.startswith(("STRUCT", "UNION"))],
                self.random.sample(self.types, 2),
            ]
            self.types = choice(families)
        group = self.group_rows
        self.sizes = [
            1,
            10,
            300,
            300,
            group // 2 + 7,
            group - 600,
            group,
            group + 100,
            2 * group + 900,
            5 * group + 700,
            6 * group,
        ]
        self.sizes = choice(
            [
                self.sizes,
                self.sizes,
                self.sizes[:6],
                self.sizes[3:6],
                self.random.sample(self.sizes, 2),
            ]
        )
        self.alters = [
            "add",
            "add",
            "drop",
            "drop",
            "rename",
            "swap",
            "set",
            "unset",
            "comment",
            "index",
            "default",
        ]
        self.alters = choice([self.alters, self.random.sample(self.alters, 2), self.alters[:4]])
        # Few formulas, so that updates often write a value that a row has had before.
        self.numbers = self.random.sample(
            ["0", "1", "id % 2", "id % 7", "id % 7", "id // 500", "id", "(hash(id) % 50)::BIGINT"],
            choice([1, 2, 3]),
        )
        self.nulls = [
            "false",
            "false",
            "true",
            *self.random.sample(
                ["id % 3 = 0", "id % 100 > 0", "id // 700 % 2 = 0", "id % 1000 = 1"], 2
            ),
        ]
        self.nulls = choice([self.nulls, self.nulls, ["false", self.nulls[-1]], ["false", "true"]])
        self.weights = {
            "insert": 5,
            "update": choice([1, 4, 7, 7]),
            "backfill": choice([0, 2, 4]),
            "delete": choice([0, 1, 3]),
            "upsert": choice([0, 1, 3]),
            "merge": choice([0, 1]),
            "alter": choice([0, 1, 3, 4]),
            "recreate": choice([0, 0, 0.7]),
            "fail": choice([0, 0.3]),
        }
        if self.draw_boolean(0.3):
            self.weights = {
                kind: weight if kind == "insert" else 0 for kind, weight in self.weights.items()
            }
            self.weights |= {
                choice(["update", "backfill"]): 4,
                choice(["alter", "alter", "upsert", "delete"]): 3,
            }
        self.checkpoint_rate = choice([0.1, 0.1, 0.3])
        self.overlap = choice([0, 0.15, 0.4])
        if self.overlap and self.draw_boolean(0.3):
            self.weights |= {"update": 2, "delete": 4}
        self.tables, self.steps, self.name_count, self.next_id, self.marks = {}, [], 0, 0, [0]

    def draw_boolean(self, probability):
        return self.random.random() < probability

    def create_name(self, prefix):
        self.name_count += 1
        return f"{prefix}{self.name_count}"

    def add_step(self, sql):
        self.steps.append({"connection": self.connection, "sql": sql})

    def create_value(self, column, source=""):
        number, null = self.random.choice(self.numbers), self.random.choice(self.nulls)
        if column["is_not_null"]:
            null = "false"
        if null == "true":
            return "NULL"
        value = TYPES[column["type"]].format(n=f"({number})::BIGINT".replace("id", f"{source}id"))
        return (
            value
            if null == "false"
            else f"CASE WHEN NOT {null.replace('id', f'{source}id')} THEN {value} END"
        )

    def create_size(self):
        return self.random.choice(self.sizes)

    def create_rows(self, table, overlaps=False):
        count = self.create_size()
        first = (
            max(0, self.random.choice(self.marks[-4:]) - self.random.choice([0, 5, count // 2]))
            if overlaps
            else self.next_id
        )
        self.next_id = max(self.next_id, first + count)
        self.marks.append(self.next_id)
        ids = f"range({first}, {first + count}) r(id)"
        if self.draw_boolean(0.15):
            ids = f"(FROM {ids} ORDER BY hash(id))"
        elif self.draw_boolean(0.15):
            ids = f"(SELECT id FROM {ids} GROUP BY id ORDER BY id)"
        values = ", ".join(
            f"({self.create_value(column)})::{column['type'].split(' COLLATE')[0]} AS {name}"
            for name, column in table["columns"].items()
        )
        return f"SELECT id, {values} FROM {ids}"

    def create_filter(self, table):
        mark, choice = self.random.choice(self.marks[-5:]), self.random.choice
        column = choice(list(table["columns"]))
        return choice(
            [
                "true",
                "true",
                f"id % {choice([2, 3, 50])} = {choice([0, 1])}",
                f"id < {mark}",
                f"id >= {mark}",
                f"id BETWEEN {mark - choice([1, 100, 3000])} AND {mark + choice([-1, 0, 100])}",
                f"id = {mark - 1}",
                f"{column} IS NULL",
                f"{column} IS NULL AND id < {mark}",
                f"{column} IS NOT NULL",
            ]
        )

    def create_column(self):
        return {"type": self.random.choice(self.types), "is_not_null": False}

    def create_table(self, name, prefix="CREATE"):
        table = {
            "columns": {
                self.create_name("c"): self.create_column()
                for _ in range(self.random.choice([1, 2, 3, 4]))
            },
            "is_keyed": self.draw_boolean(0.45),
        }
        self.tables[name] = table
        if not table["is_keyed"] and self.draw_boolean(0.4):
            return self.add_step(f"{prefix} TABLE {name} AS {self.create_rows(table)}")
        definitions = ["id BIGINT" + " PRIMARY KEY" * table["is_keyed"]]
        for column_name, column in table["columns"].items():
            column["is_not_null"] = self.draw_boolean(0.1)
            options = COMPRESSIONS.get(column["type"].strip())
            compression = (
                f" USING COMPRESSION {self.random.choice(options)}"
                if options and self.draw_boolean(0.15) and self.config["storage_version"] >= "v1.3"
                else ""
            )
            definitions.append(
                f"{column_name} {column['type']}{' NOT NULL' * column['is_not_null']}{compression}"
            )
        if self.draw_boolean(0.1):
            definitions.insert(1, f"{self.create_name('g')} AS (id + 1)")
        self.add_step(f"{prefix} TABLE {name} ({', '.join(definitions)})")

    def add_statement(self, name):
        table, choice = self.tables[name], self.random.choice
        columns = table["columns"]
        (kind,) = self.random.choices(list(self.weights), self.weights.values())
        updated = self.random.sample(list(columns), self.random.randint(1, len(columns)))
        if kind == "insert" and self.draw_boolean(0.1) and not table["is_keyed"]:
            self.add_step(
                f"INSERT INTO {name} SELECT id, {', '.join(columns)} FROM {name} "
                f"WHERE {self.create_filter(table)}"
                f" AND (SELECT count(*) FROM {name}) <= {6 * self.group_rows}"
            )
        elif kind == "insert":
            self.add_step(f"INSERT INTO {name} {self.create_rows(table)}")
        elif kind == "update":
            assignments = ", ".join(
                f"{column} = {self.create_value(columns[column])}" for column in updated
            )
            if self.draw_boolean(0.08):
                assignments += ", id = id"
            self.add_step(
                f"UPDATE {name} SET {assignments} WHERE {self.create_filter(table)}"
                f"{' RETURNING id' * self.draw_boolean(0.05)}"
            )
        elif kind == "backfill":
            value = self.create_value(columns[updated[0]] | {"is_not_null": True})
            self.add_step(
                f"UPDATE {name} SET {updated[0]} = {value}"
                f" WHERE {updated[0]} IS NULL AND id < {choice(self.marks[-3:])}"
            )
        elif kind == "delete":
            self.add_step(f"DELETE FROM {name} WHERE {self.create_filter(table)}")
        elif kind == "upsert" and table["is_keyed"]:
            assignments = ", ".join(f"{column} = excluded.{column}" for column in updated)
            self.add_step(
                f"INSERT INTO {name} {self.create_rows(table, True)}"
                f" ON CONFLICT (id) DO UPDATE SET {assignments}"
            )
        elif kind in ("merge", "upsert"):
            assignments = ", ".join(f"{column} = s.{column}" for column in updated)
            delete = "WHEN MATCHED AND s.id % 5 = 0 THEN DELETE " * self.draw_boolean(0.3)
            self.add_step(
                f"MERGE INTO {name} USING ({self.create_rows(table, True)}) s"
                f" ON {name}.id = s.id {delete}"
                f"WHEN MATCHED THEN UPDATE SET {assignments} WHEN NOT MATCHED THEN INSERT BY NAME"
            )
        elif kind == "fail":  # A duplicate key, now or at the commit, if the table is keyed.
            self.add_step(f"INSERT INTO {name} {self.create_rows(table, True)}")
        elif kind == "alter":
            # A failed ALTER makes the model wrong, and so fails most later statements.
            if not (self.is_concurrent or table.get("is_indexed")) or self.draw_boolean(0.15):
                self.add_alter(name, table)
        elif self.draw_boolean(0.5):
            self.create_table(name, "CREATE OR REPLACE")
        else:
            self.add_step(f"DROP TABLE {name}")
            self.create_table(name)

    def add_alter(self, name, table):
        columns = table["columns"]
        column = self.random.choice(list(columns))
        kind = self.random.choice(self.alters)
        if kind in ("add", "default") or (kind == "drop" and len(columns) == 1):
            column = self.create_name("c")
            columns[column] = self.create_column()
            default = f" DEFAULT ({TYPES[columns[column]['type']].format(n='1::BIGINT')})" * (
                kind == "default"
            )
            self.add_step(
                f"ALTER TABLE {name} ADD COLUMN {column} {columns[column]['type']}{default}"
            )
        elif kind == "drop":
            del columns[column]
            self.add_step(f"ALTER TABLE {name} DROP COLUMN {column}")
        elif kind == "rename":
            new_name = self.create_name("c")
            table["columns"] = {
                new_name if key == column else key: value for key, value in columns.items()
            }
            self.add_step(f"ALTER TABLE {name} RENAME {column} TO {new_name}")
        elif kind == "swap":
            other = self.random.choice(list(self.tables))
            renames = (
                [(name, "swapped"), (other, name), ("swapped", other)]
                if other != name
                else [(name, "swapped"), ("swapped", name)]
            )
            for old_name, new_name in renames:
                self.add_step(f"ALTER TABLE {old_name} RENAME TO {new_name}")
            self.tables[name], self.tables[other] = self.tables[other], self.tables[name]
        elif kind == "set":
            columns[column]["is_not_null"] = True
            if self.draw_boolean(0.5):
                self.add_step(f"DELETE FROM {name} WHERE {column} IS NULL")
            else:
                self.add_step(
                    f"UPDATE {name} SET {column} = {self.create_value(columns[column])}"
                    f" WHERE {column} IS NULL"
                )
            self.add_step(f"ALTER TABLE {name} ALTER {column} SET NOT NULL")
        elif kind == "unset":
            columns[column]["is_not_null"] = False
            self.add_step(f"ALTER TABLE {name} ALTER {column} DROP NOT NULL")
        elif kind == "comment":
            self.add_step(f"COMMENT ON TABLE {name} IS 'comment {len(self.steps)}'")
        elif self.draw_boolean(0.4):
            table["is_indexed"] = True
            self.add_step(f"CREATE INDEX {self.create_name('i')} ON {name} (id)")

    def create_transaction(self, connection):
        """Returns the steps of one transaction, or of a few autocommit statements."""
        self.connection, self.steps, tables = connection, [], copy.deepcopy(self.tables)
        name, is_explicit = self.random.choice(list(self.tables)), self.draw_boolean(0.6)
        if is_explicit:
            self.add_step("BEGIN")
        for _ in range(self.random.choice([1, 2, 2, 3, 4]) if is_explicit else 1):
            self.add_statement(
                name if self.draw_boolean(0.8) else self.random.choice(list(self.tables))
            )
        if is_explicit and self.draw_boolean(0.12):
            self.add_step("ROLLBACK")
            self.tables = tables
        elif is_explicit:
            self.add_step("COMMIT")
        return self.steps

    def create_program(self):
        self.connection = 0
        for index in range(self.random.choice([1, 1, 2])):
            self.create_table(f"t{index}")
            self.add_step(f"INSERT INTO t{index} {self.create_rows(self.tables[f't{index}'])}")
            if self.draw_boolean(0.2):
                self.tables[f"t{index}"]["is_indexed"] = True
                self.add_step(
                    f"CREATE {'UNIQUE ' * self.draw_boolean(0.3)}INDEX"
                    f" {self.create_name('i')} ON t{index} (id)"
                )
        steps, concurrency = self.steps, self.random.choice([0, 0.2, 0.5])
        for index in range(self.random.randint(5, 14)):
            if self.draw_boolean(0.7 if index == 0 else self.checkpoint_rate):
                steps.append(
                    {"action": self.random.choice(["seal", "seal", "fork", "fork", "failover"])}
                )
            self.is_concurrent = self.draw_boolean(concurrency)
            queues = [
                self.create_transaction(connection)
                for connection in range(self.random.choice([2, 3]) if self.is_concurrent else 1)
            ]
            if self.draw_boolean(
                self.overlap
            ):  # A seal meets open transactions, among them perhaps an old reader.
                queues.append(
                    [{"action": self.random.choice(["seal", "fork", "fork", "fork", "failover"])}]
                )
                if self.draw_boolean(0.5):
                    steps.append({"connection": 3, "sql": "BEGIN"})
                    queues[-1].append({"connection": 3, "sql": "COMMIT"})
                position = self.random.randint(0, len(queues[0]))
                steps += queues[0][:position]
                del queues[0][:position]
            while queues := [queue for queue in queues if queue]:
                steps.append(self.random.choice(queues).pop(0))
        return {"config": self.config, "steps": steps}


def create_program(seed, row_group_size=None, storage_version=None):
    """`row_group_size` scales the row counts. The seed draws a small one, and a storage version."""
    return Generator(seed, row_group_size, storage_version).create_program()
