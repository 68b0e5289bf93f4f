"""The catalog equals PostgreSQL's, follows the snapshot and the grant, and is built once."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from harness.query import QueryClient
from harness.tools import REPOSITORY_ROOT
from tests.conftest import create_cluster_factory

SCHEMA = [
    "CREATE TABLE carriers (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE)",
    """CREATE TABLE shipments (
        id BIGINT, leg SMALLINT, carrier_id INTEGER REFERENCES carriers (id),
        price DECIMAL(10, 2) DEFAULT 1 CHECK (price > 0), tags TEXT[], "time" TIMESTAMPTZ,
        "Net weight" FLOAT8, day DATE, PRIMARY KEY (id, leg))""",
    'CREATE INDEX by_weight ON shipments ("Net weight", carrier_id)',
    "COMMENT ON TABLE shipments IS 'It''s freight'",
    "COMMENT ON COLUMN shipments.price IS 'In euros'",
    "CREATE VIEW prices AS SELECT id, price FROM shipments",
    "CREATE SCHEMA sales",
    'CREATE TABLE sales."Order\'s" (id UUID, details JSON, amounts DECIMAL(5, 1)[])',
    "CREATE TABLE sales.pg_type AS SELECT 7 AS oid",
    "INSERT INTO carriers VALUES (1, 'North'), (2, 'South')",
]
QUERIES = dict(
    re.findall(
        r"^-- (\w+)\n(.*?);$",
        Path(__file__).with_name("catalog_queries.sql").read_text(),
        re.MULTILINE | re.DOTALL,
    )
)
OID_SQL = "SELECT %s::regclass::oid"
COLUMNS_SQL = "SELECT attname FROM pg_attribute WHERE attrelid = %s::regclass ORDER BY attnum"


@pytest.fixture(scope="module")
def catalog_cluster():
    with create_cluster_factory() as start:
        cluster = start()
        cluster.execute(*SCHEMA)
        cluster.seal()
        yield cluster


def connect(cluster, token=None):
    return psycopg.connect(QueryClient(cluster, token=token).get_postgres_uri(), autocommit=True)


@pytest.fixture
def connection(catalog_cluster):
    with connect(catalog_cluster) as connection:
        yield connection


@pytest.fixture(scope="module")
def reference(reference_uri):
    """A PostgreSQL session with the same schema, which may read every table and write none."""
    with psycopg.connect(reference_uri, autocommit=True) as connection:
        connection.execute("CREATE DATABASE freight TEMPLATE template0 LOCALE 'C' ENCODING 'UTF8'")
        with psycopg.connect(reference_uri, dbname="freight", autocommit=True) as session:
            session.execute("DROP SCHEMA public; CREATE SCHEMA main; SET search_path = main")
            session.execute(";".join(SCHEMA))
            session.execute("""CREATE ROLE analyst; GRANT USAGE ON SCHEMA main, sales TO analyst;
                GRANT SELECT, REFERENCES ON ALL TABLES IN SCHEMA main, sales TO analyst;
                SET SESSION AUTHORIZATION analyst""")
            yield session
        connection.execute("DROP DATABASE freight")
        connection.execute("DROP ROLE analyst")


def fetch_texts(connection, sql):
    """Returns the column names, and the rows as the server sent them."""
    result = connection.execute(sql).pgresult
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return [result.fname(column) for column in columns], rows


def fetch_values(connection, sql, parameters=None):
    return [value for (value,) in connection.execute(sql, parameters)]


def test_queries_of_tools_match_postgresql(connection, reference, subtests):
    assert len(QUERIES) > 25
    for name, sql in QUERIES.items():
        with subtests.test(name):
            assert fetch_texts(connection, sql) == fetch_texts(reference, sql)


def test_every_relation_has_the_columns_of_postgresql(connection, reference):
    directory = REPOSITORY_ROOT / "crates/frontend/src/postgres/catalog/relations"
    text = "".join(path.read_text() for path in directory.iterdir())
    names = re.findall(r"^((?:pg_|information_schema\.)\w+) ", text, re.MULTILINE)
    assert len(names) > 60
    # `varchar`, `"char"[]` and `name[]` are reported as text.
    sql = "SELECT oid FROM pg_type WHERE oid NOT IN (1043, 1002, 1003)"
    known_oids = fetch_values(connection, sql)
    for name in names:
        actual = connection.execute(f"SELECT * FROM {name}", binary=True).description
        expected = reference.execute(f"SELECT (NULL::{name}).*").description
        assert [column.name for column in actual] == [column.name for column in expected]
        for column, other in zip(actual, expected, strict=True):
            assert column.type_code == other.type_code or other.type_code not in known_oids, column


def test_catalog_types_have_the_binary_format_of_postgresql(connection, reference):
    sql = """SELECT indkey, indcollation, attidentity, attstorage, attname, ARRAY[atttypid]
        FROM pg_index JOIN pg_attribute ON attrelid = indrelid
        WHERE indrelid = 'shipments'::regclass AND indisprimary AND attnum = 1"""
    results = [session.execute(sql, binary=True).pgresult for session in (connection, reference)]
    actual, expected = (
        [(result.ftype(index), result.get_value(0, index)) for index in range(result.nfields)]
        for result in results
    )
    assert actual == expected


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT 'missing'::regclass", 'relation "missing" does not exist'),
        ("SELECT * FROM pg_catalog.pg_missing", '"pg_catalog.pg_missing" does not exist'),
        ("SELECT format('%5s', relname) FROM pg_class", "needs a literal with %s"),
        ("SELECT parse_ident('a b')", "not a valid identifier"),
        ("SELECT relname FROM pg_class WHERE", "cannot parse the catalog query"),
        ("SELECT 1 WHERE pg_cancel_backend(1)", "must be a whole column"),
        ("SELECT * FROM pg_class, read_text('missing.txt')", "may not call read_text"),
        ("WITH gone AS (DELETE FROM shipments RETURNING 1) SELECT * FROM pg_class", "read-only"),
        ("FROM pagelayer_request_input(0)", "input"),
        (f"SELECT {'quote_ident(' * 20}'a'{')' * 20}", "exceeds 4194304 bytes"),
        (f"SELECT {'(' * 5000}1{')' * 5000} FROM pg_class", "recursion limit"),
        (f"SELECT 1{'+1' * 24_000} FROM pg_class", "depth"),
        (f"SELECT 1{'+1' * 25_000} FROM pg_class", "50000 tokens"),
    ],
    ids=lambda value: value[:40],
)
def test_invalid_queries_are_refused(connection, sql, message):
    with pytest.raises(psycopg.Error, match=message):
        connection.execute(sql)
    assert fetch_values(connection, COLUMNS_SQL, ["carriers"]) == ["id", "name"]


def test_repeated_queries_of_empty_relations_match_postgresql(connection, reference):
    for template in [
        "SELECT inhrelid, inhseqno FROM pg_inherits WHERE inhparent = '{}'",
        "SELECT count(*), 23 = '{}' FROM pg_inherits",
        "SELECT count(*) FROM pg_inherits HAVING 23 = '{}'",
        "SELECT typname FROM pg_inherits RIGHT JOIN pg_type ON true WHERE oid = '{}'",
        "SELECT typname FROM pg_type LEFT JOIN pg_inherits ON true WHERE oid = '{}'",
        "SELECT inhrelid FROM pg_inherits UNION SELECT oid FROM pg_type WHERE oid = '{}'",
    ]:
        for sql in map(template.format, [1, 23]):
            assert fetch_texts(connection, sql) == fetch_texts(reference, sql), sql


def test_filter_by_table_keeps_all_matching_columns(connection):
    (oid,) = fetch_values(connection, "SELECT 'carriers'::regclass::oid")
    for condition, expected_count in [
        (f"a.attrelid = '{oid}' AND attnum > 0", 2),
        (f"attrelid = '{oid}' OR attname = 'tags'", 3),
        (f"attrelid = '{oid}' AND EXISTS (SELECT 1 FROM pg_attribute WHERE attname = 'tags')", 2),
    ]:
        sql = f"SELECT count(*) FROM pg_attribute a WHERE {condition}"
        assert fetch_values(connection, sql) == [expected_count]


def test_filter_by_joined_table_matches_postgresql(connection, reference):
    key, name = "c.oid = a.attrelid", "c.relname = 'carriers'"
    sources = [
        f"pg_class c LEFT JOIN pg_attribute a ON {key} WHERE {name}",
        f"pg_attribute a JOIN pg_class c ON {key} WHERE c.relname IN ('carriers', 'prices')",
        f"pg_attribute a JOIN pg_class c ON {key} WHERE (c.oid IN ({{0}}) AND a.attnum > 0)",
        f"pg_class c JOIN pg_attribute a ON {key} WHERE c.relname NOT IN ('carriers')",
        f"pg_class c JOIN pg_attribute a ON {key} WHERE ({name} OR c.relname = 'prices')",
        f"pg_class c JOIN pg_attribute a ON {key} OR a.attname = 'tags' WHERE {name}",
        f"pg_class c JOIN pg_attribute a ON c.oid <> a.attrelid WHERE {name}",
        f"pg_class c JOIN pg_attribute a ON {key} JOIN pg_class d ON true"
        " WHERE d.relname = 'carriers'",
        f"pg_attribute a JOIN pg_class c ON true LEFT JOIN pg_class d ON {key}"
        f" AND d.oid = c.oid WHERE {name}",
        f"pg_attribute a JOIN pg_class c ON true RIGHT JOIN (SELECT 1) n ON {key}"
        " OR a.attname = 'tags' WHERE c.oid = {0}",
    ]
    for source in sources:
        sql = f"""SELECT a.attname, count(*) FROM {source}
            AND a.attname IN ('price', 'tags', 'id') GROUP BY 1 ORDER BY 1"""
        actual, expected = (
            fetch_texts(session, sql.format(*fetch_values(session, OID_SQL, ["carriers"])))
            for session in (connection, reference)
        )
        assert actual == expected, source
        assert actual[1], source


def test_catalog_is_readable_beside_temporary_tables(connection):
    with connection.transaction():
        connection.execute("CREATE TEMPORARY TABLE names AS SELECT 'prices' AS relname")
        sql = "SELECT relkind FROM names JOIN pg_class USING (relname)"
        assert fetch_values(connection, sql) == ["v"]


def test_other_queries_keep_the_meaning_of_duckdb(connection):
    sql = r"""SELECT format('{}%s', id), 'a_' LIKE 'a\_', version() LIKE 'v%', 1 AS "pg_class"
        FROM carriers WHERE name = 'North' AND 'pg_catalog.pg_class' <> ''"""
    assert connection.execute(sql).fetchall() == [("1%s", True, True, 1)]
    assert len(connection.execute("FROM information_schema.views").fetchall()) == 1


def test_limited_token_sees_only_its_tables(catalog_cluster, connection):
    sql = "SELECT DISTINCT table_name FROM information_schema.columns"
    assert len(fetch_values(connection, sql)) == 5
    token = catalog_cluster.run_cli_json(
        "token", "create", "ships", "--role=reader", "--allow=main.ship*"
    )
    with connect(catalog_cluster, token["token"]) as limited:
        assert fetch_values(limited, sql) == ["shipments"]
        for name in ("pg_class", "pg_namespace", "pg_constraint", "pg_indexes", "pg_views"):
            rows = limited.execute(f"SELECT * FROM {name}").fetchall()
            assert not re.search("carriers|prices|sales", str(rows)), name
        assert fetch_values(limited, "SELECT to_regclass('carriers')") == [None]
        for source in ("carriers", "duckdb_tables()", "system.information_schema.tables"):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                limited.execute(f"SELECT 1 FROM pg_class, {source}")


def test_catalog_is_built_once_for_each_schema_version(catalog_cluster, connection):
    def count_builds():
        return catalog_cluster.sum_metric("pagelayer_query_catalog_builds_total", "query-0")

    def list_columns(_=None):
        with connect(catalog_cluster) as session:
            return fetch_values(session, COLUMNS_SQL, ["scans"])

    oid_sql = "SELECT 'shipments'::regclass::oid"
    oids = fetch_values(connection, oid_sql)
    catalog_cluster.execute(
        "CREATE TABLE scans (id INTEGER)", "ALTER TABLE scans SET (partition_max_rows = 1000000)"
    )
    catalog_cluster.seal()
    first_count = count_builds()
    assert list_columns() == ["id"]
    build_count = count_builds() - first_count
    catalog_cluster.execute("INSERT INTO scans FROM range(200000)")
    catalog_cluster.seal()
    assert list_columns() == ["id"]
    assert count_builds() == first_count + build_count
    with connection.transaction():
        assert fetch_values(connection, COLUMNS_SQL, ["scans"]) == ["id"]
        catalog_cluster.execute("ALTER TABLE scans ADD COLUMN depot TEXT")
        catalog_cluster.seal()
        with ThreadPoolExecutor(8) as pool:
            assert list(pool.map(list_columns, range(8))) == [["id", "depot"]] * 8
        assert fetch_values(connection, COLUMNS_SQL, ["scans"]) == ["id"]
    assert count_builds() == first_count + 2 * build_count
    sql = "SELECT relname, relkind FROM pg_class WHERE relname ~ 'scans|pagelayer'"
    assert connection.execute(sql).fetchall() == [("scans", "r")]
    assert fetch_values(connection, oid_sql) == oids
    comment_sql = "SELECT col_description('scans'::regclass, 1)"
    assert fetch_values(connection, comment_sql) == [None]
    catalog_cluster.execute("COMMENT ON COLUMN scans.id IS 'new'")
    catalog_cluster.seal()
    assert fetch_values(connection, comment_sql) == ["new"]
    catalog_cluster.execute("DROP TABLE scans")
    catalog_cluster.seal()


def test_column_types_equal_those_of_results(catalog_cluster, connection):
    catalog_cluster.execute("CREATE VIEW all_types AS FROM test_all_types()")
    catalog_cluster.seal()
    sql = "SELECT attname, atttypid FROM pg_attribute WHERE attrelid = 'all_types'::regclass"
    actual = dict(connection.execute(sql))
    expected = connection.execute("FROM all_types LIMIT 0").description
    catalog_cluster.execute("DROP VIEW all_types")
    catalog_cluster.seal()
    assert actual == {column.name: column.type_code for column in expected}
