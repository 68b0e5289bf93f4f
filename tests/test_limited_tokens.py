"""A token that is limited to some tables can neither read nor change any other."""

import dataclasses
import json
import tomllib
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pagelayer
import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from harness import wait_until
from harness.commands import run_cli
from harness.tools import is_listening
from tests.conftest import create_cluster_factory

DENIAL = 'token "job" is limited to'
ROWS = pa.table({"id": [7]})
STAGED_ROWS = pa.table({"id": range(200_000)})
SETUP = """
    CREATE SCHEMA own; CREATE SCHEMA other;
    CREATE TABLE own.events AS SELECT 1 AS id; CREATE TABLE job_events (id INT);
    CREATE TABLE secret AS SELECT 4242 AS id; CREATE VIEW secret_view AS FROM secret;
    CREATE TABLE other.keyed (id INT PRIMARY KEY); INSERT INTO other.keyed VALUES (4242);
    CREATE INDEX keyed_index ON other.keyed (id);
    CREATE TABLE other.parts AS FROM secret; ALTER TABLE other.parts SET (partition_max_rows = 9);
    CREATE SEQUENCE other.ids; CREATE TYPE other.state AS ENUM ('new');
    CREATE VIEW own.secret_view AS FROM main.secret;
    CREATE MACRO get_secret() AS (SELECT max(id) FROM secret);
    CREATE MACRO list_secrets() AS TABLE FROM secret;
    CREATE TABLE own.audited (id INT);
    CREATE TRIGGER audit AFTER INSERT ON own.audited FOR EACH STATEMENT
        INSERT INTO main.secret VALUES (0);
    CREATE TABLE job_parent (id INT PRIMARY KEY);
    CREATE TABLE child (id INT REFERENCES job_parent (id));
    CREATE TABLE parent (id INT PRIMARY KEY);
    CREATE MACRO advance(name) AS nextval(name); CREATE MACRO next_id() AS nextval('other.ids');
    CREATE SEQUENCE job_ids; CREATE TABLE other.dependent (id INT DEFAULT nextval('main.job_ids'));
"""
DESCRIBE_STATE = """
    SELECT (SELECT list(id) FROM secret), (SELECT list(id) FROM other.keyed),
        (SELECT list(id) FROM other.parts), (SELECT count(*) FROM own.audited),
        (SELECT list(id) FROM own.events),
        (SELECT list((sequence_name, last_value) ORDER BY sequence_name) FROM duckdb_sequences()),
        (SELECT list((sql, comment) ORDER BY sql) FROM (
            SELECT sql, comment FROM duckdb_tables() WHERE NOT contains(table_name, 'staging')
            UNION ALL SELECT sql, comment FROM duckdb_views() WHERE NOT internal
            UNION ALL SELECT sql, comment FROM duckdb_indexes()
            UNION ALL SELECT sql, NULL FROM duckdb_triggers()))::VARCHAR
"""
REFUSED_STATEMENTS = [
    # Reads.
    "FROM secret",
    'FROM MAIN."Secret"',
    "FROM 'secret'",
    "FROM other.parts",
    "FROM other.parts__pagelayer_partition_1",
    "FROM __pagelayer.idempotency_keys_v1",
    "FROM secret_view",
    "FROM own.secret_view",
    "SELECT get_secret()",
    "FROM list_secrets()",
    "SELECT count(*) FROM secret WHERE false",
    "SELECT 1 LIMIT (FROM secret)",
    "FROM range((FROM secret))",
    "FROM query('FROM secret')",
    "FROM query_table('secret')",
    "FROM query_table('sec' || 'ret')",
    "FROM histogram('main.secret', id)",
    "FROM summary((FROM secret))",
    "SUMMARIZE secret",
    "DESCRIBE secret",
    "EXPLAIN FROM secret",
    "EXPLAIN ANALYZE FROM secret",
    "EXPLAIN DELETE FROM secret",
    "PIVOT secret ON id",
    "PIVOT main.secret_view ON id",
    "PIVOT other.parts ON id",
    "PIVOT own.events ON id IN (FROM secret)",
    "PIVOT (SELECT get_secret() AS id) ON id",
    "PIVOT (FROM pragma_storage_info('secret')) ON stats",
    "FROM pragma_storage_info('secret')",
    "PRAGMA storage_info('secret')",
    "CALL duckdb_table_sample('secret')",
    "SELECT estimated_size FROM duckdb_tables()",
    "SET VARIABLE copy = (FROM secret); SELECT getvariable('copy')",
    "USE other; FROM keyed",
    "INSERT INTO own.events FROM secret",
    "UPDATE own.events SET id = secret.id FROM secret",
    "DELETE FROM own.events USING secret",
    "CREATE TABLE own.copy AS FROM secret",
    "CREATE TABLE own.copy AS PIVOT secret ON id",
    "CREATE TEMP TABLE copy AS FROM secret; FROM copy",
    "CREATE TYPE own.copy AS ENUM (SELECT id::VARCHAR FROM secret)",
    # Changes of rows.
    "INSERT INTO secret VALUES (1)",
    "INSERT INTO other.parts VALUES (1)",
    "INSERT OR REPLACE INTO other.keyed VALUES (1)",
    "UPDATE secret SET id = 1",
    "DELETE FROM other.parts",
    "TRUNCATE secret",
    "MERGE INTO secret USING own.events USING (id) WHEN NOT MATCHED THEN INSERT",
    "WITH gone AS (DELETE FROM secret RETURNING 1) SELECT 1",
    "INSERT INTO own.audited VALUES (1)",
    "INSERT INTO own.events VALUES (2); DELETE FROM secret",
    "BEGIN; DELETE FROM secret RETURNING id; ROLLBACK",
    "ANALYZE secret",
    "ANALYZE",
    # Definitions.
    "CREATE TABLE added (id INT)",
    "CREATE OR REPLACE TABLE secret (id INT)",
    "DROP TABLE secret",
    "DROP TABLE other.parts",
    "DROP VIEW secret_view",
    "DROP INDEX other.keyed_index",
    "DROP TYPE other.state",
    "DROP SEQUENCE other.ids",
    "DROP SEQUENCE job_ids CASCADE",
    "DROP SCHEMA other CASCADE",
    "DROP MACRO get_secret",
    "DROP TRIGGER audit ON own.audited",
    "CREATE SCHEMA added",
    "ALTER TABLE secret ADD COLUMN note VARCHAR",
    "ALTER TABLE secret ADD COLUMN note VARCHAR DEFAULT random()::VARCHAR",
    "ALTER TABLE secret RENAME TO job_secret",
    "ALTER TABLE job_events RENAME TO events",
    "ALTER TABLE other.parts RENAME TO renamed",
    "ALTER VIEW secret_view RENAME TO job_view",
    "COMMENT ON SEQUENCE other.ids IS 'changed'",
    "ALTER TABLE secret SET (partition_max_rows = 5)",
    "ALTER TABLE other.parts RESET (partition_max_rows)",
    "CREATE TABLE job_parts (id INT); ALTER TABLE job_parts SET (partition_max_rows = 5);"
    "ALTER TABLE job_parts RENAME TO parts",
    "COMMENT ON TABLE secret IS 'changed'",
    "COMMENT ON COLUMN secret.id IS 'changed'",
    "COMMENT ON INDEX other.keyed_index IS 'changed'",
    "CREATE UNIQUE INDEX job_index ON secret (id)",
    "CREATE TABLE job_child (id INT REFERENCES parent (id))",
    "DELETE FROM job_parent",
    # Sequences, which the binder can advance.
    "SELECT nextval('other.ids')",
    "FROM range(setval('other.ids', 5))",
    "SELECT ('other.ids').nextval()",
    "SELECT advance('other.ids')",
    "INSERT INTO own.events VALUES (next_id())",
    "FROM range(next_id())",
    "EXPLAIN FROM range(advance('other.ids'))",
    "FROM query('FROM range(next_id())')",
    "CREATE VIEW own.planted AS FROM range(next_id())",
    "SELECT nextval('own.ids' [:0] || 'other.ids')",
    "FROM query('SELECT nextval(''other.ids'')')",
    # Objects that run in other tokens' statements.
    "CREATE VIEW own.planted AS FROM main.secret",
    "CREATE VIEW own.planted AS SELECT setval('other.ids', 5)",
    "ALTER TABLE own.events ALTER id SET DEFAULT nextval('other.ids')",
    "CREATE TRIGGER planted AFTER INSERT ON own.events FOR EACH STATEMENT DELETE FROM main.secret",
    "CREATE MACRO own.lower(text) AS 1",
    "CREATE TEMP MACRO lower(text) AS 1; SELECT 1",
]


@pytest.fixture(scope="module")
def cluster():
    with create_cluster_factory() as start:
        cluster = start("--gateway-arg=--staging-threshold=256KiB", gateway_arg="--wal-limit=1MiB")
        cluster.execute(SETUP)
        cluster.seal()
        yield cluster


@pytest.fixture(scope="module")
def config_path(cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("token") / "job.toml"
    patterns = ["--allow", "OWN.*", "--allow", "main.job_*", "--allow", "scratch.*"]
    cluster.run_cli("token", "create", "job", "--role", "writer", *patterns, "--output", path)
    return path


@pytest.fixture(scope="module")
def job(cluster, config_path):
    """The endpoints with the limited token."""
    job = dataclasses.replace(
        cluster.endpoints, token=tomllib.loads(config_path.read_text())["token"]
    )
    for index in range(len(job.http_uris)):
        wait_until(
            lambda index=index: send(job, "/v1/sql", "SELECT 1", index)[0] == 200,
            "the gateway knows the token",
        )
    return job


@pytest.fixture
def unchanged_state(cluster):
    expected = cluster.execute(DESCRIBE_STATE)
    yield
    assert cluster.execute(DESCRIBE_STATE) == expected


def send(job, path, body=None, gateway_index=0, content_type="text/plain"):
    headers = {"authorization": f"Bearer {job.token}", "content-type": content_type}
    request = urllib.request.Request(
        job.http_uris[gateway_index] + path, body and body.encode(), headers
    )
    try:
        with urllib.request.urlopen(request, timeout=120) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        with error:
            text = error.read().decode()
            return error.status, json.loads(text)["error"] if text[0] == "{" else text


def execute(job, sql, parameters=None, autocommit=True):
    with job.connect_writer(autocommit=autocommit) as connection, connection.cursor() as cursor:
        cursor.execute(sql, parameters)
        rows = cursor.fetchall()
        if not autocommit:
            connection.commit()
        return rows


def test_every_statement_on_another_table_is_refused(job, unchanged_state):
    unexpected = []
    for index, sql in enumerate(REFUSED_STATEMENTS):
        status, message = send(job, "/v1/sql", sql, gateway_index=index % 2)
        if status != 403 or DENIAL not in message:
            unexpected.append((sql, "HTTP", message))
        for autocommit in [True] if "BEGIN" in sql else [True, False]:
            try:
                message = str(execute(job, sql, autocommit=autocommit))
            except Error as error:
                message = str(error)
            if DENIAL not in message:
                unexpected.append((sql, f"{autocommit=}", message))
    assert not unexpected, "\n".join(map(str, unexpected))


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO secret VALUES (?)",
        "SELECT ?, id FROM main.secret",
        "SELECT ?, id FROM secret_view",
        "INSERT INTO own.events SELECT length([?]) + id FROM secret",
        "INSERT INTO own.audited SELECT length([?])",
        "FROM query_table(?)",
    ],
)
def test_prepared_statement_is_refused(job, unchanged_state, sql):
    with pytest.raises(Error, match=f"{DENIAL}.*; Prepare"):
        execute(job, sql, ["secret"])
    # HTTP refuses a string in a list before it binds. In a subquery, it has no type either.
    body = json.dumps({"sql": sql.replace("[?]", "(SELECT ?)"), "parameters": ["secret"]})
    status, message = send(job, "/v1/sql", body, content_type="application/json")
    assert (status, DENIAL in message) == (403, True), message


def test_every_load_into_another_table_is_refused(job, unchanged_state):
    targets = [("main", "secret"), ("other", "keyed"), ("other", "parts"), ("own", "audited")]
    loads = [(*target, mode) for target in targets for mode in ["append", "create_append"]]
    loads += [("main", "secret", "replace"), ("other", "parts", "replace")]
    loads += [("main", "added", "create"), ("main", "added", "create_append")]
    for schema, table, mode in loads:
        for autocommit, rows in [(True, ROWS), (False, ROWS), (True, STAGED_ROWS)]:
            with (
                job.connect_writer(autocommit=autocommit) as connection,
                connection.cursor() as cursor,
                pytest.raises(Error, match=DENIAL),
            ):
                cursor.adbc_ingest(table, rows, mode, db_schema_name=schema)
        query = urllib.parse.urlencode(
            {"schema": schema, "table": table, "mode": mode, "format": "csv"}
        )
        status, message = send(job, f"/v1/load?{query}", "id\n7\n")
        assert (status, DENIAL in message) == (403, True), (query, message)


def test_pages_are_refused(cluster, job, config_path, tmp_path):
    status, message = send(job, f"/v1/files/{job.database}/latest/{job.database}.duckdb")
    assert (status, "limited to some tables" in message) == (403, True)
    (tmp_path / "mount").mkdir()
    for arguments in [
        ["export", "latest", tmp_path / "copy.duckdb"],
        ["backup", "create", tmp_path / "backup"],
        ["mount", "--name", "limited", "--data-dir", tmp_path / "data", tmp_path / "mount"],
        ["table", "list"],
    ]:
        result = run_cli(config_path, *arguments, check=False, timeout_seconds=60)
        assert result.returncode == 1 and "limited to some tables" in result.stderr, result


def test_allowed_tables_work_on_every_path(cluster, job, config_path):
    execute(
        job,
        """CREATE SCHEMA scratch; CREATE SEQUENCE scratch.ids; CREATE TYPE scratch.e AS ENUM ('a');
        CREATE TABLE scratch.keyed (id INT PRIMARY KEY DEFAULT nextval('scratch.ids'));
        CREATE INDEX by_id ON scratch.keyed (id); INSERT INTO scratch.keyed DEFAULT VALUES;
        CREATE TABLE scratch.old AS FROM own.events; ALTER TABLE scratch.old RENAME TO rows;
        CREATE TEMP TABLE ids AS FROM scratch.keyed;
        CREATE VIEW scratch.total AS SELECT count(*) FROM scratch.rows""",
    )
    execute(job, "INSERT INTO scratch.keyed VALUES (?)", [2], autocommit=False)
    run_cli(config_path, "table", "partition", "--schema", "scratch", "rows")
    with job.connect_writer() as connection, connection.cursor() as cursor:
        for rows in [ROWS, STAGED_ROWS]:
            cursor.adbc_ingest("rows", rows, "append", db_schema_name="scratch")
        catalogs = connection.adbc_get_objects(depth="columns").read_all().to_pylist()
    schemas = [schema for catalog in catalogs for schema in catalog["catalog_db_schemas"]]
    names = {table["table_name"] for schema in schemas for table in schema["db_schema_tables"]}
    assert "rows" in names and "secret" not in names
    assert send(job, "/v1/load?schema=scratch&table=rows&format=csv", "id\n7\n")[0] == 200
    assert execute(job, "FROM scratch.total") == [(len(STAGED_ROWS) + 3,)]
    run_cli(config_path, "seal")
    assert cluster.query("FROM scratch.keyed ORDER BY id") == [(1,), (2,)]
    run_cli(config_path, "sql", "DROP SCHEMA scratch CASCADE")


def test_python_connection_works_with_a_limited_configuration(job, config_path):
    with pagelayer.connect(config_path) as connection:
        connection.execute("CREATE TABLE job_python AS FROM own.events")
        assert connection.execute("FROM job_python").fetchall() == [(1,)]
        with pytest.raises(duckdb.Error, match=DENIAL):
            connection.execute("FROM secret")


def test_long_query_on_allowed_tables_commits(cluster, job):
    sql = "CREATE TABLE job_slow AS SELECT id + (SELECT count(sleep_ms(3000))) FROM own.events"
    metric = "pagelayer_gateway_long_queries_total"

    def seal_and_count_long_queries():
        cluster.ingest("ticks", STAGED_ROWS[:20_000])
        cluster.seal()
        return future.done() or cluster.sum_metric(metric, cluster.get_active_gateway())

    with ThreadPoolExecutor() as executor:
        future = executor.submit(execute, job, sql)
        wait_until(seal_and_count_long_queries, "the query runs in a second engine")
        future.result()
    assert cluster.sum_metric(metric, cluster.get_active_gateway()) == 1
    assert execute(job, "FROM job_slow") == [(1,)]


def test_token_commands_show_and_validate_patterns(cluster, job):
    patterns = {
        token["name"]: token.get("allow") for token in cluster.run_cli_json("token", "list")
    }
    assert (patterns["job"], patterns["writer"]) == (["own.*", "main.job_*", "scratch.*"], None)
    for role, pattern, message in [
        ("administrator", "main.*", "cannot be limited"),
        ("writer", "events", "expected SCHEMA.TABLE"),
    ]:
        arguments = ["token", "create", "invalid", "--role", role, "--allow", pattern]
        assert message in cluster.run_cli(*arguments, check=False).stderr


def test_restarted_gateway_refuses_no_token_before_it_has_loaded_them(start_cluster, tmp_path):
    cluster, path = start_cluster(), tmp_path / "job.toml"
    cluster.run_cli("token", "create", "job", "--role", "writer", "--output", path)
    job = dataclasses.replace(cluster.endpoints, token=tomllib.loads(path.read_text())["token"])
    uri = urllib.parse.urlsplit(job.http_uris[0])
    for name in cluster.get_process_names("metadata"):
        cluster.pause_process(name)
    cluster.restart_process("gateway-0")
    wait_until(lambda: is_listening(uri.hostname, uri.port), "the port is open")
    assert send(job, "/v1/sql", "SELECT 1")[0] == 503
    for name in cluster.get_process_names("metadata"):
        cluster.resume_process(name)
    wait_until(lambda: send(job, "/v1/sql", "SELECT 1")[0] == 200, "the token is accepted")
    assert send(dataclasses.replace(job, token="unknown"), "/v1/sql", "SELECT 1")[0] == 401
