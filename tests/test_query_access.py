"""What a token cannot do through a query service, on each of its protocols."""

import contextlib
import time

import adbc_driver_manager
import psycopg
import pytest

from harness import wait_until
from harness.query import QueryClient, QueryError
from tests.conftest import create_cluster_factory

ERRORS = (QueryError, psycopg.Error, adbc_driver_manager.Error)
SECRET = "classified"
SCHEMA = [
    "CREATE TABLE allowed AS SELECT range AS id FROM range(100000)",
    f"CREATE TABLE secrets AS SELECT '{SECRET}' AS word, 1 AS id",
    "CREATE VIEW secret_view AS FROM secrets",
    "CREATE MACRO get_secret() AS (SELECT min(word) FROM secrets)",
    "CREATE MACRO list_secrets() AS TABLE FROM secrets",
    "CREATE SEQUENCE ids",
    "CREATE SCHEMA other",
    "CREATE TABLE other.allowed AS SELECT word AS id FROM secrets",
    "CREATE VIEW clock AS SELECT now() AS moment",
    "CREATE VIEW outer_clock AS FROM clock",
    "CREATE MACRO get_moment() AS current_timestamp",
    "CREATE MACRO other.abs(x) AS random()",
    "CREATE VIEW allowed_sample AS FROM allowed USING SAMPLE 1",
]
SECRET_SCRIPTS = [
    *("FROM secrets", "FROM secret_view", "SELECT get_secret()", "FROM list_secrets()"),
    *("SELECT min(word) FROM secrets", "SUMMARIZE secrets", "SELECT stats(word) FROM secrets"),
    *("FROM query_table('sec' || 'rets')", "FROM query('FROM secrets')"),
    *("FROM pragma_storage_info('secrets')", "FROM histogram(secrets, word)"),
    *("FROM duckdb_table_sample('secrets')", "SELECT error(word) FROM secrets"),
    "UNPIVOT (PIVOT secrets ON word USING sum(id)) ON COLUMNS(*)",
    "FROM json_execute_serialized_sql(json_serialize_sql('FROM secrets'))",
    "EXPLAIN SELECT min(word)::INTEGER FROM secrets",
    "SELECT word FROM pg_catalog.pg_class, secrets",
    "SET VARIABLE word = get_secret(); SELECT getvariable('word')",
    "SET VARIABLE name = 'secrets'; FROM query_table(getvariable('name'))",
    "SET search_path = 'other'; SELECT min(id) FROM allowed",
    "PREPARE reader AS FROM secrets; EXECUTE reader",
    "BEGIN; CREATE TEMP TABLE notes AS FROM secrets; FROM notes",
    "BEGIN; CREATE TEMP VIEW allowed AS FROM secrets; FROM allowed LIMIT 1",
    "BEGIN; CREATE TEMP MACRO scan(name) AS TABLE FROM query_table(name); FROM scan(secrets)",
    "BEGIN; CREATE TEMP TYPE words AS ENUM (SELECT word FROM secrets);"
    "SELECT enum_range(NULL::words)",
]
VOLATILE_EXPRESSIONS = [
    *("now()", "current_timestamp", '"current_timestamp"', "localtimestamp", "current_time"),
    *("current_localtimestamp()", "transaction_timestamp()", "get_moment()", "uuidv7()"),
    *('"RANDOM" /* comment */ ()', "system.main.random()", "pg_postmaster_start_time()"),
    *("list_transform([1], lambda x: random())", "[random() FOR x IN [1]]", "other.abs(1)"),
    *("(FROM outer_clock)", "(FROM query_table('clo' || 'ck'))", "(FROM 'clock')"),
    *("(FROM query('SELECT random()'))", "(FROM allowed_sample)"),
    "(SELECT sum(id) FROM allowed TABLESAMPLE 50% (bernoulli))",
]


def list_denied_statements(path):
    """No token may run them. `path` is a CSV file."""
    directory = path.parent
    return [
        *("INSERT INTO allowed VALUES (1)", "DELETE FROM allowed", "DROP TABLE allowed"),
        *("CREATE TABLE added (id INTEGER)", "COMMENT ON TABLE allowed IS 'a'"),
        *("SELECT nextval('ids')", "EXPLAIN ANALYZE DELETE FROM allowed", "CHECKPOINT"),
        "WITH deleted AS (DELETE FROM allowed RETURNING id) FROM deleted",
        *(f"FROM '{path}'", f'FROM "{path}"', f"FROM read_text('{path}')", f"DESCRIBE '{path}'"),
        *(
            f"FROM glob('{directory}/*')",
            f"FROM sniff_csv('{path}')",
            f"FROM query_table('{path}')",
        ),
        f"FROM query('FROM read' || '_csv(''{path}'')')",
        f"SELECT relname FROM pg_catalog.pg_class, read_csv('{path}')",
        f"SET VARIABLE word = (FROM '{path}')",
        *(f"COPY allowed TO '{directory}/copy.csv'", f"EXPORT DATABASE '{directory}/export'"),
        *(f"ATTACH '{directory}/new.duckdb'", "ATTACH ':memory:' AS scratch"),
        *(f"SET profiling_output = '{directory}/a.json'", "SET enable_external_access = true"),
        f"FROM enable_logging(storage = 'file', storage_path = '{directory}/log')",
        *("SET GLOBAL TimeZone = 'Asia/Tokyo'", "SET threads = 1", "SET memory_limit = '1MB'"),
        *("SET default_order = 'desc'", "FROM enable_logging()", "FROM enable_profiling()"),
    ]


@pytest.fixture(scope="module")
def guarded_cluster():
    with create_cluster_factory() as start:
        cluster = start()
        cluster.execute(*SCHEMA)
        cluster.seal()
        yield cluster


def create_token(cluster, name, *arguments):
    token = cluster.run_cli("token", "create", name, *arguments).stdout.split()[-1]

    def is_accepted():
        with contextlib.suppress(QueryError):
            return QueryClient(cluster, token=token).send("SELECT 1")

    wait_until(is_accepted, "the token is valid")
    return token


@pytest.fixture(scope="module")
def limited_token(guarded_cluster):
    return create_token(guarded_cluster, "limited", "--role=reader", "--allow=main.allowed")


@pytest.fixture(params=["http", "flight", "postgres"])
def open_session(request, guarded_cluster):
    """A function that takes a token, and returns a function that runs SQL in a new session."""
    with contextlib.ExitStack() as stack:

        def open_session(token=None):
            client = QueryClient(guarded_cluster, token=token, has_session=True)
            if request.param == "http":
                return lambda sql: [tuple(row.values()) for row in client.send(sql)["rows"]]
            if request.param == "flight":
                connection = client.connect_flight()
            else:
                connection = psycopg.connect(client.get_postgres_uri(), autocommit=True)
            stack.enter_context(contextlib.suppress(*ERRORS))
            stack.callback(connection.close)

            def run_sql(sql):
                with connection.cursor() as cursor:
                    cursor.execute(sql)
                    return cursor.fetchall() if cursor.description else []

            return run_sql

        yield open_session


def test_no_token_writes_or_uses_a_file(guarded_cluster, open_session, tmp_path):
    path = tmp_path / "words.csv"
    path.write_text(f"word\n{SECRET}\n")
    for token in (None, guarded_cluster.description["token"]):
        run_sql = open_session(token)
        for has_temporary_table in (False, True):
            for sql in list_denied_statements(path):
                if has_temporary_table:
                    run_sql("BEGIN")
                    run_sql("CREATE TEMP TABLE notes (id INTEGER)")
                with pytest.raises(ERRORS) as error:
                    pytest.fail(f"{sql} returned {run_sql(sql)}")
                assert SECRET not in str(error.value)
                if has_temporary_table:
                    run_sql("ROLLBACK")
        assert run_sql("SELECT count(*) FROM allowed") == [(100_000,)]
    assert list(tmp_path.iterdir()) == [path]


def test_limited_token_reads_no_table_through_an_encoded_literal(open_session, limited_token):
    # A PIVOT without an IN list has no plan, so the guard has only the names in its text.
    pivot = "(PIVOT (SELECT 1 AS a, 'x' AS b) ON b USING sum(a))"
    sources = [
        "query_table('sec'\n'rets')",
        "query_table(['sec' -- comment\n'rets'], true)",
        "query_table(E'sec\\x72ets')",
        "query('FROM sec'\n'rets')",
        "(SUMMARIZE E'sec'\n'rets')",
        "(SUMMARIZE N'secrets')",
        "(SUMMARIZE $tag$secrets$tag$)",
    ]
    run_unlimited, run_limited = open_session(), open_session(limited_token)
    for source in sources:
        assert SECRET in str(run_unlimited(f"FROM {pivot}, {source}"))
        with pytest.raises(ERRORS, match=r"main\.secrets"):
            run_limited(f"FROM {pivot}, {source}")
    sql = "SELECT count(*) FROM query_table(['allo'\n'wed', 'allowed'])"
    assert run_limited(sql) == [(200_000,)]


def test_no_statement_seeds_another_session(open_session):
    seed = "coalesce(setseed(0.5)::INTEGER, 1)"
    run_sql, run_other = open_session(), open_session()
    for sql in [
        f"EXPLAIN FROM range({seed})",
        f"SELECT missing FROM range({seed})",
        f"FROM query('FROM range({seed})')",
        f"CREATE TEMP VIEW seeded AS FROM range({seed})",
        "SELECT setseed(0.5)",
        "EXPLAIN ANALYZE SELECT setseed(0.5)",
    ]:
        values = set()
        for _ in range(3):
            with contextlib.suppress(*ERRORS):
                run_sql(sql)
            values.update(run_other("SELECT uuid()"))
        assert len(values) == 3, sql


def test_limited_token_reads_no_other_table(open_session, limited_token):
    def run_script(script, token):
        run_sql = open_session(token)
        try:
            return str([run_sql(sql) for sql in script.split(";")])
        except ERRORS as error:
            return str(error)

    assert SECRET in run_script(SECRET_SCRIPTS[0], None)
    assert run_script("SELECT min(id) FROM allowed", limited_token) == "[[(0,)]]"
    for script in SECRET_SCRIPTS:
        # This puts the result into the cache.
        run_script(script, None)
        assert SECRET[:8] not in run_script(script, limited_token), script


def test_catalog_listings_of_a_limited_token_hold_nothing_else(guarded_cluster, limited_token):
    client = QueryClient(guarded_cluster, token=limited_token)
    with psycopg.connect(client.get_postgres_uri()) as connection:
        sql = """SELECT relname, attname, format_type(atttypid, atttypmod) FROM pg_class
            JOIN pg_attribute ON attrelid = oid WHERE pg_table_is_visible(oid)"""
        assert connection.execute(sql).fetchall() == [("allowed", "id", "bigint")]
    with client.connect_flight(autocommit=False) as connection, connection.cursor() as cursor:
        try:
            cursor.execute("SET VARIABLE name = 'allowed'")
            body = "SELECT min(id)::VARCHAR FROM allowed WHERE a IS NOT NULL"
            cursor.execute(f"CREATE TEMP MACRO replace(a, b, c) AS ({body})")
            cursor.execute("SET search_path = 'other'")
            listing = connection.adbc_get_objects(depth="tables").read_all().to_pylist()
        except ERRORS as error:
            listing = error
        assert SECRET not in str(listing)


def test_session_state_reaches_no_other_session(request, open_session):
    sql = """SELECT min(id)::VARCHAR, hour(TIMESTAMPTZ '2026-01-01 00:00:00Z'), abs(-1),
        year(TIMESTAMPTZ '2026-01-01 00:00:00Z') FROM allowed"""
    observe = open_session()
    # The PostgreSQL port refuses another calendar.
    can_set_calendar = request.node.callspec.id != "postgres"
    for script in [
        "SET TimeZone = 'Asia/Tokyo'",
        *["SET Calendar = 'buddhist'"] * can_set_calendar,
        "USE other",
        "BEGIN; CREATE TEMP TABLE allowed AS SELECT 5 AS id",
        "BEGIN; CREATE TEMP MACRO abs(x) AS 7",
    ]:
        run_sql = open_session()
        for statement in [*script.split(";"), "SET VARIABLE number = 1"]:
            run_sql(statement)
        for _ in range(3):
            assert run_sql(sql) != [("0", 0, 1, 2026)], script
            assert run_sql("SELECT getvariable('number')") == [(1,)]
            assert observe(sql) == [("0", 0, 1, 2026)], script
            assert observe("SELECT getvariable('number')") == [(None,)]


def test_volatile_results_are_not_cached(open_session):
    run_sql = open_session()
    for expression in VOLATILE_EXPRESSIONS:
        results = set()
        for _ in range(4):
            results.update(run_sql(f"SELECT ({expression})::VARCHAR"))
            time.sleep(0.002)
        assert len(results) > 1, expression


def test_open_session_sees_each_seal_and_ends_with_its_token(
    request, guarded_cluster, open_session
):
    name = f"counter_{request.node.callspec.id}"
    run_sql = open_session(create_token(guarded_cluster, name, "--role=reader"))
    for value in range(3):
        guarded_cluster.execute(f"CREATE OR REPLACE TABLE {name} AS SELECT {value}")
        guarded_cluster.seal()
        assert [run_sql(f"FROM {name}") for _ in range(2)] == [[(value,)]] * 2
    guarded_cluster.run_cli("token", "revoke", name)

    def is_refused():
        with contextlib.suppress(*ERRORS):
            return not run_sql(f"FROM {name}")
        return True

    wait_until(is_refused, "the revoked token is refused")
