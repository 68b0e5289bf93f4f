"""Generates the steps of a job, in the notation of ../scripts.txt."""

import random

COLUMNS = "id INTEGER, code VARCHAR, amount DECIMAL(30, 18)"
SETUP = f"""
    CREATE SEQUENCE @sequence;
    CREATE TABLE @plain ({COLUMNS});
    CREATE TABLE @text (id VARCHAR, code VARCHAR, amount VARCHAR);
    CREATE TABLE @keyed ({COLUMNS}, PRIMARY KEY (id));
    CREATE TABLE @nocase (id INTEGER, code VARCHAR COLLATE NOCASE, amount DOUBLE);
    CREATE TABLE @generated ({COLUMNS}, twice AS (id * 2));
    CREATE TABLE @numbered ({COLUMNS}, serial INTEGER DEFAULT nextval('@sequence'));
    CREATE TABLE @stamped ({COLUMNS}, loaded_at TIMESTAMPTZ DEFAULT now());
    CREATE TABLE @files (id INTEGER, filename VARCHAR, file_index UBIGINT, file_row_number BIGINT);
    CREATE TABLE @hidden AS SELECT 1 AS id, 'stored' AS code, 0.5 AS amount;
    CREATE TABLE @created AS SELECT 1 AS id;
    CREATE TABLE @values (document JSON, text VARCHAR);
    CREATE VIEW @stored_view AS FROM @hidden;
    CREATE MACRO @increment(value) AS value + 1;
    ATTACH ':memory:' AS archive;
    CREATE TABLE archive.items AS SELECT 2 AS id, 'no' AS code, 2.5::DOUBLE AS amount;
"""
# Times differ between two runs, and so do the sequence values that failed statements take.
COMPARED_TABLES = [
    *("@plain", "@text", "@keyed", "@nocase", "@generated", "@hidden", "@created", "@values"),
    *("archive.items", "@files", "(SELECT id, code, amount FROM @numbered)"),
    "(SELECT id, code, amount, dense_rank() OVER (ORDER BY loaded_at) FROM @stamped)",
]
TABLES = ["@plain", "@plain", "@keyed", "@nocase"]
FILES = [
    *("'DIR/0.csv'", "'DIR/1.csv'", "read_csv('DIR/*.csv', header = true)", "'DIR/0.json'"),
    *("'DIR/0.parquet'", "read_parquet('DIR/*.parquet')"),
]
FRAMES = ["pandas_frame", "arrow_frame", "polars_frame"]
CLOCKS = ["now()", "current_timestamp", "transaction_timestamp()", "ago(INTERVAL 0 DAY)"]
VALUES = [
    *("id", "code", "NULL", "id::HUGEINT << 100", "id::UHUGEINT", "id::BIGNUM", "'101'::BIT"),
    *("'01:00:00+03'::TIMETZ", "TIME '24:00:00'", "'01:02:03.123456789'::TIME_NS", "id::FLOAT / 3"),
    *("INTERVAL 1 MONTH + to_days(id::INTEGER)", "'\\xFF'::BLOB", "'[1]'::JSON", "id > 2"),
    *("md5(id::VARCHAR)::UUID", "'b'::ENUM('b', 'a')", "DATE 'infinity'", "'nan'::DOUBLE"),
    *("TIMESTAMPTZ '2027-01-01 20:00:00+00'", "TIMESTAMPTZ '2027-01-01 20:00:00+00'::DATE"),
    *("'2027-01-01 01:02:03.123456789'::TIMESTAMP_NS", "'2027-01-01 01:02:03'::TIMESTAMP_S"),
    *("'2027-01-01 01:02:03.123456789+02'::TIMESTAMPTZ_NS", "id::DECIMAL(38, 30)"),
    *("'POINT (1 2)'::GEOMETRY", "id::VARIANT"),
]
CONTAINERS = [
    *("[{}]", "{{'field': {}}}", "({}, 'x')", "MAP {{1: {}}}", "array_value({})"),
    "union_value(member := {})",
]


def generate_rows(generator):
    """The sniffer takes some files' codes for booleans or numbers, and rounds their amounts."""
    codes = generator.choice([["NO", "yes", "no"], ["1.10", "2.50", "1e3"], ["a", "A", "NO", "é"]])
    amounts = ["1.10", "2.5", "1.123456789012345678", "-3.0"]
    return [
        (row_id, generator.choice(codes), generator.choice(amounts))
        for row_id in generator.sample(range(8), generator.randint(2, 4))
    ]


class JobGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.tables = list(TABLES)

    def choose(self, *options):
        return self.random.choice(options)

    def generate_setup(self):
        yield SETUP
        yield "> con.register('batch', pandas_frame) and None"
        yield "CREATE TEMP VIEW inner_view AS FROM batch"
        yield "CREATE TEMP VIEW outer_view AS FROM inner_view WHERE id > 0"
        yield "> (relation := con.sql('FROM batch')) is None"
        if self.random.random() < 0.3:
            self.tables.append("scratch")
            yield f"CREATE TEMP TABLE scratch ({COLUMNS})"

    def generate_step(self):
        weights = {
            self.generate_insert: 22,
            self.generate_query: 18,
            self.generate_change: 14,
            self.generate_merge: 6,
            self.generate_clock_step: 12,
            self.generate_virtual_column_step: 4,
            self.generate_value_step: 7,
            self.generate_binding: 12,
            self.generate_relation_step: 4,
            self.generate_attached_step: 4,
        }
        return self.random.choices(list(weights), list(weights.values()))[0]()

    def choose_local_source(self):
        names = ["batch", "inner_view", "outer_view", "relation", "@hidden", "archive.items"]
        return self.choose(*FILES, *FRAMES, *names)

    def choose_source(self):
        is_local = self.random.random() < 0.8
        return self.choose_local_source() if is_local else self.choose(*self.tables, "@stored_view")

    def generate_condition(self):
        return self.choose(
            f"s.id > {self.random.randrange(6)}",
            "s.id % 2 = 0 OR s.id = 1",
            "s.code || '' <> 'no'",
            "true",
            f"s.id IN (SELECT id FROM {self.choose_source()})",
            f"NOT EXISTS (FROM {self.choose_source()} o WHERE o.id = s.id)",
        )

    def generate_select(self):
        items = self.choose(
            *["s.*"] * 5,
            *["s.id, s.code, s.amount"] * 3,
            "s.id, s.code::VARCHAR AS code, s.amount",
            "s.id + 1 AS id, s.code, s.amount",
            "s.id, 'constant' AS code, s.amount",
            "@increment(s.id) AS id, s.code, s.amount",
            "negate_id(s.id) + 7 AS id, s.code, s.amount",
        )
        query = f"SELECT {items} FROM {self.choose_source()} s"
        other = self.choose_source()
        return self.choose(
            *[query] * 5,
            *[f"{query} WHERE {self.generate_condition()}"] * 4,
            f"{query} {self.choose('SEMI', 'ANTI')} JOIN {other} o USING (id)",
            f"{query} {self.choose('', 'LEFT')} JOIN (SELECT DISTINCT id FROM {other}) USING (id)",
            f"WITH selected AS ({query}) FROM selected",
            f"FROM ({query})",
            f"{query} ORDER BY 1",
            f"{query} UNION ALL SELECT id, code || '', amount FROM {other} WHERE id = 1",
        )

    def generate_insert(self):
        table = self.choose(*self.tables, "@text", "@generated", "@hidden")
        partial_table = self.choose("@numbered", "@stamped", table)
        query = self.generate_select()
        extension = self.choose("csv", "parquet", "json")
        return self.choose(
            *[f"INSERT INTO {table} {query}"] * 3,
            f"INSERT INTO {table} {query} RETURNING id, code",
            f"INSERT INTO {partial_table} (id, code, amount) {query}",
            f"INSERT INTO {partial_table} BY NAME ({query})",
            f"WITH incoming AS ({query}) INSERT INTO {table} FROM incoming",
            f"INSERT OR REPLACE INTO @keyed FROM 'DIR/1.{extension}'",
            f"INSERT INTO @keyed FROM 'DIR/0.{extension}' ON CONFLICT DO NOTHING",
            f"COPY {self.choose(table, '@numbered (id, code, amount)')} FROM 'DIR/0.{extension}'",
            f"CREATE OR REPLACE TABLE @created AS {query}",
        )

    def generate_query(self):
        first, second = self.choose_source(), self.choose_source()
        return self.choose(
            *[self.generate_select()] * 4,
            f"SELECT (SELECT count(*) FROM {first}), 1 + (SELECT max(id) FROM {second})",
            f"SELECT a.id, b.code FROM {first} a JOIN {second} b ON a.code || '' = b.code || ''",
            f"SELECT id, count(*), id IN (SELECT id FROM {second}) FROM {first} GROUP BY id",
            f"SELECT negate_id(id) FROM {first} WHERE code || '' = 'no'",
            f"WITH batch AS (SELECT id + 1 AS id FROM {first}) SELECT id FROM batch",
            f"WITH RECURSIVE batch AS (SELECT id FROM batch UNION SELECT id + 1 FROM batch "
            f"WHERE id < 9) FROM batch SEMI JOIN @plain USING (id) WHERE id > {self.choose(1, 2)}",
        )

    def generate_change(self):
        table, source = self.choose(*self.tables, "@generated", "@hidden"), self.choose_source()
        return self.choose(
            f"DELETE FROM {table} s WHERE {self.generate_condition()}",
            f"DELETE FROM {table} t USING {source} s WHERE s.id = t.id",
            f"DELETE FROM {table} WHERE code IN (SELECT code::VARCHAR FROM {source})",
            f"UPDATE {table} s SET amount = -amount WHERE {self.generate_condition()}",
            f"UPDATE {table} t SET amount = (SELECT max(amount) FROM {source} WHERE id <= t.id)",
            f"UPDATE {table} t SET code = s.code FROM {self.choose(*FRAMES, FILES[0])} s "
            "WHERE s.id = t.id",
            f"TRUNCATE {self.choose(table, '@text', '@numbered', '@values')}",
        )

    def generate_merge(self):
        source, other = self.choose(*FRAMES, "batch", *FILES[:2]), self.choose_local_source()
        condition = self.choose(
            "",
            f"AND t.id IN (SELECT id FROM {other})",
            f"AND CASE WHEN t.id > 3 THEN true ELSE EXISTS (FROM {other} WHERE id = 2) END",
        )
        action = self.choose(
            *("DELETE", "UPDATE", "UPDATE SET *", "DO NOTHING", "UPDATE BY NAME"),
            f"UPDATE SET code = DEFAULT, amount = (SELECT max(id) FROM {other})",
        )
        insert = self.choose(
            *("INSERT", "INSERT *", "INSERT BY NAME", "INSERT VALUES (s.id, DEFAULT, 1)"),
            f"INSERT (id, code, amount) VALUES (s.id, s.code, (SELECT min(id) FROM {other}))",
        )
        return (
            f"MERGE INTO {self.choose(*self.tables)} t USING {source} s "
            f"{self.choose('ON s.id = t.id', 'USING (id)')} WHEN MATCHED {condition} THEN {action} "
            f"WHEN NOT MATCHED THEN {insert} {self.choose('', 'RETURNING merge_action, id')}"
        )

    def generate_clock_step(self):
        clock, source = self.choose(*CLOCKS), self.choose_local_source()
        return self.choose(
            f"INSERT INTO @stamped SELECT *, {clock} FROM {source}",
            f"INSERT INTO @stamped SELECT negate_id(id), code, amount, {clock} FROM {source}",
            f"DELETE FROM @stamped WHERE loaded_at < {clock}",
            f"SELECT negate_id(id) FROM @stamped WHERE loaded_at = {clock}",
            f"SELECT count(*) FROM @stamped JOIN {source} s USING (id) WHERE loaded_at = {clock}",
        )

    def generate_virtual_column_step(self):
        source = self.choose(*FILES)
        column = self.choose("filename", "file_index", "file_row_number")
        return self.choose(
            f"INSERT INTO @files BY NAME SELECT id, {column} FROM 'DIR/*.parquet'",
            f"DELETE FROM @files WHERE {column} IN (SELECT {column} FROM {source})",
            f"FROM @files f WHERE EXISTS (SELECT 1 FROM {source} WHERE {column} > f.{column})",
            f"SELECT s.id, s.filename FROM {source} s ANTI JOIN @files USING (id)",
            f"SELECT * FROM {source} WHERE filename NOT IN (SELECT filename FROM @files)",
        )

    def generate_value_step(self):
        value, source = self.choose(*VALUES), self.choose(*FRAMES, "batch", "'DIR/0.parquet'")
        for _ in range(self.random.randrange(3)):
            value = self.choose(*CONTAINERS).format(value)
        return self.choose(
            f"CREATE OR REPLACE TABLE @created AS SELECT {value} AS item FROM {source}",
            f"INSERT INTO @values (text) SELECT {value} FROM {source}",
            f"INSERT INTO @values (document) SELECT [{value}] FROM {source}",
        )

    def generate_binding(self):
        frame, name = self.choose(*FRAMES), self.choose("batch", "batch", "@hidden")
        source = self.choose(*FILES, *FRAMES, "batch", "batch", "@hidden", *self.tables)
        return self.choose(
            *[f"> con.register('{name}', {frame}) and None"] * 2,
            f"> con.register('{name}', con.read_csv('DIR/1.csv')) and None",
            f"> con.register('{name}', con.sql({f'FROM {self.choose(*FILES)}'!r})) and None",
            "> con.unregister('@hidden') and None",
            f"> ({frame} := create_frame('{frame}', {generate_rows(self.random)})) is None",
            "> pandas_frame.__setitem__('id', 7 - pandas_frame['id'])",
            f"CREATE OR REPLACE TEMP VIEW inner_view AS FROM {source}",
            f"> (relation := con.sql({f'FROM {source}'!r})) is None",
            f"SET TimeZone = '{self.choose('UTC', 'Asia/Seoul', 'America/Lima')}'",
        )

    def generate_relation_step(self):
        table, query = self.choose(*self.tables, "@text"), self.generate_select()
        parameter_query = f"INSERT INTO {table} FROM {self.choose_source()} WHERE id > ?"
        return self.choose(
            f"> sorted(map(repr, con.sql({query!r}).filter('id > 1').fetchall()))",
            f"> relation.insert_into('{table}')",
            f"> con.sql({query!r}).insert_into('{table}')",
            f"> con.read_csv('DIR/0.csv').insert_into('{table}')",
            f"> con.append('{table}', pandas_frame) and None",
            f"> con.execute({parameter_query!r}, [3]).fetchall()",
        )

    def generate_attached_step(self):
        return self.choose(
            f"INSERT INTO archive.items {self.generate_select()}",
            f"DELETE FROM archive.items s WHERE {self.generate_condition()}",
            "UPDATE archive.items SET amount = (SELECT count(*) FROM @plain, @keyed)",
        )
