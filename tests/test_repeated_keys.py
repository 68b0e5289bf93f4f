"""A write whose source has several rows for one key stores one whole row, or is refused."""

import pytest
from adbc_driver_manager import Error as FlightError

COLUMNS = "id INTEGER PRIMARY KEY, version BIGINT, status VARCHAR, fee INTEGER"
CHANGES = """SELECT (range * 37 % 100)::INTEGER AS id, range + 1 AS version,
    if(range % 3 = 0, 'cancelled', 'billed') AS status,
    if(range % 3 = 0, NULL, range + 50)::INTEGER AS fee FROM range(200)"""
ASSIGNMENTS = "version = c.version, status = c.status, fee = c.fee"
UPDATE = f"UPDATE shipments SET {ASSIGNMENTS} FROM changes AS c WHERE shipments.id = c.id"
MERGE = "MERGE INTO shipments USING changes AS c ON shipments.id = c.id"
DELETE_OR_UPDATE = f"""{MERGE} WHEN MATCHED AND c.fee < 0 THEN DELETE
    WHEN MATCHED THEN UPDATE SET {ASSIGNMENTS}"""
MIXED_COUNT = "SELECT count(*) FROM (FROM shipments EXCEPT FROM changes)"


@pytest.fixture
def cursor(shared_cluster, table_name):
    with shared_cluster.connect_writer() as connection, connection.cursor() as cursor:
        schema = f"keys_{abs(hash(table_name))}"
        run(cursor, f"CREATE SCHEMA {schema}", f"USE {schema}")
        yield cursor


def run(cursor, *statements, parameters=None):
    for statement in statements:
        cursor.execute(statement, parameters)
        rows = cursor.fetchall()
    return rows


def create_shipments(cursor, columns=COLUMNS):
    run(
        cursor,
        f"CREATE TABLE shipments ({columns})",
        "INSERT INTO shipments SELECT range, 0, 'booked', NULL FROM range(100)",
        f"CREATE TABLE changes AS {CHANGES}",
    )


@pytest.mark.parametrize(
    "statement",
    [
        UPDATE,
        f"{UPDATE} AND random() < 2",
        f"{UPDATE} RETURNING id",
        f"WITH updated AS ({UPDATE} RETURNING id) SELECT count(*) FROM updated",
        f"{MERGE} WHEN MATCHED THEN UPDATE",
        f"{MERGE} WHEN MATCHED THEN UPDATE WHEN NOT MATCHED BY SOURCE THEN DELETE",
        "WITH c AS (FROM changes) MERGE INTO shipments USING c USING (id) WHEN MATCHED THEN UPDATE",
    ],
)
def test_update_takes_one_source_row(cursor, statement):
    create_shipments(cursor, COLUMNS.replace("PRIMARY KEY", ""))
    run(cursor, statement)
    assert run(cursor, MIXED_COUNT) == [(0,)]
    assert run(cursor, "SELECT count(*) FROM shipments") == [(100,)]


@pytest.mark.parametrize("statement", [UPDATE, f"{MERGE} WHEN MATCHED THEN UPDATE"])
def test_partitioned_table_takes_one_source_row(cursor, statement):
    create_shipments(cursor, COLUMNS.replace("PRIMARY KEY", ""))
    run(cursor, "ALTER TABLE shipments SET (partition_max_rows = 50)", statement)
    assert run(cursor, MIXED_COUNT) == [(0,)]


@pytest.mark.parametrize(
    "statement",
    [UPDATE, DELETE_OR_UPDATE],
)
def test_trigger_takes_one_source_row(cursor, statement):
    create_shipments(cursor)
    run(
        cursor,
        "CREATE TABLE batches (id INTEGER)",
        f"CREATE TRIGGER apply_changes AFTER INSERT ON batches FOR EACH STATEMENT {statement}",
        "INSERT INTO batches VALUES (1)",
    )
    assert run(cursor, MIXED_COUNT) == [(0,)]


def test_trigger_of_a_referenced_table_can_merge(cursor):
    create_shipments(cursor)
    run(
        cursor,
        "CREATE TABLE batches (id INTEGER PRIMARY KEY)",
        "CREATE TABLE parts (batch_id INTEGER REFERENCES batches)",
        f"CREATE TRIGGER apply_changes AFTER INSERT ON batches FOR EACH STATEMENT {UPDATE}",
        "INSERT INTO batches VALUES (1)",
    )
    assert run(cursor, MIXED_COUNT) == [(0,)]


def test_struct_takes_one_source_row(cursor):
    create_shipments(cursor)
    run(
        cursor,
        "CREATE TABLE packed AS SELECT id, {version: version, fee: fee} AS state FROM shipments",
        """UPDATE packed SET state = {version: version, fee: fee}
            FROM changes c WHERE packed.id = c.id""",
    )
    sql = "SELECT state.* FROM packed EXCEPT SELECT version, fee FROM changes"
    assert run(cursor, sql) == []


def test_update_that_cannot_insert_its_rows_is_refused_only_for_a_repeated_key(cursor):
    create_shipments(cursor)
    with pytest.raises(FlightError, match="several source rows match one row"):
        run(cursor, DELETE_OR_UPDATE)
    with pytest.raises(FlightError, match="several source rows match one row"):
        run(cursor, DELETE_OR_UPDATE.replace("DELETE", "UPDATE SET fee = 0"))
    run(cursor, "CREATE TABLE legs (id INTEGER REFERENCES shipments)", "INSERT INTO legs SELECT 1")
    with pytest.raises(FlightError, match="several source rows match one row"):
        run(cursor, f"{UPDATE} AND c.version > ?", parameters=[0])
    assert run(cursor, "SELECT max(version) FROM shipments") == [(0,)]
    run(cursor, f"{UPDATE} AND c.version > ?", parameters=[100])
    assert run(cursor, MIXED_COUNT) == [(0,)]
    run(cursor, "UPDATE shipments SET fee = 1 FROM changes c WHERE shipments.id = c.id")
    assert run(cursor, "SELECT sum(fee) FROM shipments") == [(100,)]


def test_update_with_unique_matches_stays_in_place(cursor):
    create_shipments(cursor)
    run(cursor, f"{UPDATE} AND c.version > 100")
    assert run(cursor, "SELECT max(rowid) FROM shipments") == [(99,)]


DO_UPDATE = "DO UPDATE SET version = excluded.version"
# Each has the keys `{0}` and `{1}`.
UPSERTS = [
    f"""INSERT INTO shipments VALUES ({{0}}, 1, 'a', 1), ('{{1}}', 2, 2, NULL)
        ON CONFLICT (id) {DO_UPDATE}""",
    f"""INSERT INTO shipments AS s (version, ID) VALUES (1, {{0}}), (2, {{1}}.2)
        ON CONFLICT {DO_UPDATE}""",
    "INSERT OR REPLACE INTO shipments (VALUES ({0}, 1, DEFAULT, 1), ({1}, 2, 'b', DEFAULT))",
    "INSERT OR REPLACE INTO shipments SELECT unnest([{0}, {1}]), 1, 'a', 2 RETURNING id",
    "INSERT OR REPLACE INTO shipments BY NAME SELECT 1 AS version, unnest([{0}, {1}]) AS id",
    """WITH c(id) AS (VALUES ({0}), ({1}))
        INSERT OR REPLACE INTO shipments (id, version) SELECT id, 1 FROM c""",
    f"""INSERT INTO shipments (id, version) VALUES ({{0}}, 1) UNION ALL SELECT {{1}}, 2
        ON CONFLICT {DO_UPDATE}""",
]


@pytest.mark.parametrize("statement", UPSERTS)
def test_upsert_refuses_a_repeated_key(cursor, statement):
    create_shipments(cursor)
    for key in [1, 500]:
        with pytest.raises(FlightError, match=r"several rows with the same key \(id\)"):
            run(cursor, statement.format(key, key))
    changed_keys = "SELECT id FROM shipments WHERE version > 0 ORDER BY id"
    assert run(cursor, changed_keys) == []
    run(cursor, statement.format(1, 500))
    assert run(cursor, changed_keys) == [(1,), (500,)]


@pytest.mark.parametrize(
    ("write", "expected"),
    [
        ("DELETE FROM staging RETURNING *", []),
        ("WITH unused AS (SELECT 1) DELETE FROM staging RETURNING *", []),
        ("UPDATE staging SET version = version + 1 RETURNING id, 5", [(1, 6), (2, 6)]),
        ("INSERT INTO staging FROM staging RETURNING *", [(1, 5), (1, 5), (2, 5), (2, 5)]),
    ],
)
def test_write_in_the_with_clause_of_an_upsert_runs_once(cursor, write, expected):
    create_shipments(cursor)
    run(
        cursor,
        "CREATE TABLE staging AS SELECT range AS id, 5 AS version FROM range(1, 3)",
        f"WITH moved AS ({write}) INSERT OR REPLACE INTO shipments (id, version) FROM moved",
    )
    sql = "SELECT id, version FROM shipments WHERE version > 0 ORDER BY id"
    assert run(cursor, sql) == [(1, 5), (2, 5)]
    assert run(cursor, "FROM staging ORDER BY id") == expected


def test_trigger_of_an_upsert_takes_one_source_row(cursor):
    create_shipments(cursor)
    run(
        cursor,
        "CREATE TABLE batches (id INTEGER PRIMARY KEY, name VARCHAR)",
        f"CREATE TRIGGER apply_changes AFTER INSERT ON batches FOR EACH STATEMENT {UPDATE}",
        "INSERT OR REPLACE INTO batches VALUES (1, 'a'), (2, 'b')",
    )
    assert run(cursor, MIXED_COUNT) == [(0,)]


def test_upsert_compares_keys_as_its_table_does(cursor):
    run(
        cursor,
        "CREATE SEQUENCE ids",
        """CREATE TABLE codes (id INTEGER DEFAULT nextval('ids'), region VARCHAR DEFAULT 'eu',
            code VARCHAR COLLATE nocase, fee INTEGER)""",
        "CREATE UNIQUE INDEX code_index ON codes (region, code)",
    )
    upsert = "INSERT OR REPLACE INTO codes (code, fee) VALUES (?, ?), (?, ?)"
    with pytest.raises(FlightError, match=r"same key \(region, code\)"):
        run(cursor, upsert, parameters=["a", 1, "A", 2])
    run(cursor, upsert, parameters=[None, 1, None, 2])
    run(cursor, "INSERT OR IGNORE INTO codes (code, fee) VALUES ('b', 3), ('b', 4)")
    assert run(cursor, "SELECT id, fee FROM codes ORDER BY id") == [(1, 1), (2, 2), (3, 3)]


def test_parameter_rows_apply_in_order(cursor):
    create_shipments(cursor)
    upsert = f"INSERT INTO shipments (id, version) VALUES (?, ?) ON CONFLICT {DO_UPDATE}"
    cursor.executemany(upsert, [(1, version) for version in range(1, 41)])
    assert run(cursor, "SELECT version FROM shipments WHERE id = 1") == [(40,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no query can check a nested upsert")
def test_nested_upsert_keeps_the_last_change(cursor):
    create_shipments(cursor)
    upsert = "INSERT OR REPLACE INTO shipments (id, version) VALUES (1, 1), (1, 2) RETURNING id"
    run(cursor, f"WITH changed AS ({upsert}) FROM changed")
    assert run(cursor, "SELECT version FROM shipments WHERE id = 1") == [(2,)]
