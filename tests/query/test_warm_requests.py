"""A recurring panel and the statements around it need no engine of their snapshot."""

import contextlib
import datetime
import itertools
import json

import psycopg
import pytest

from harness.query import QueryClient
from tests.conftest import create_cluster_factory
from tests.query.support import create_client, get_error, get_metric

START = datetime.datetime(2026, 3, 1, 12)
CREATE_VISITS = f"""CREATE OR REPLACE TABLE visits AS
    SELECT range AS id, TIMESTAMP '{START}' + to_minutes(range) AS time FROM range(100)"""
COUNT_SQL = "SELECT count(*) FROM visits WHERE time < {}"


@pytest.fixture(scope="module")
def cluster():
    with create_cluster_factory() as start:
        yield start("--query-arg=--reuse-min-rows=0", "--query-arg=--warm-up-time=0s")


def send_script(client, time):
    sql = COUNT_SQL.format(f"'{time}'")
    return [[client.query_value(f"SET TimeZone = 'Asia/Tokyo'; BEGIN; {sql}; ")]]


def send_http_parameter(client, time):
    body = json.dumps({"sql": COUNT_SQL.format("?"), "parameters": [str(time)]})
    headers = {"content-type": "application/json"}
    with contextlib.closing(client.start_request(body, headers)) as connection:
        return [row.values() for row in json.load(connection.getresponse())["rows"]]


def send_flight_literal(client, time):
    with client.connect_flight() as connection, connection.cursor() as cursor:
        for sql in ("SET TimeZone = 'Asia/Tokyo'", "BEGIN", COUNT_SQL.format(f"'{time}'")):
            cursor.execute(sql)
        rows = cursor.fetchall()
        cursor.execute("COMMIT")
        return rows


def send_flight_parameter(client, time):
    with client.connect_flight() as connection, connection.cursor() as cursor:
        cursor.execute(f"-- {time}\n{COUNT_SQL.format('?')} AND time < now()", [time])
        return cursor.fetchall()


def send_postgres_literal(client, time):
    with psycopg.connect(client.get_postgres_uri()) as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        return connection.execute(COUNT_SQL.format(f"'{time:%FT%T}.000Z'")).fetchall()


def send_postgres_description(client, time):
    """As pgx and asyncpg do, it has the parameters' types inferred before it sends values."""
    with contextlib.closing(
        psycopg.connect(client.get_postgres_uri(), autocommit=True)
    ) as connection:
        sql = COUNT_SQL.format("$1") + " AND time > to_timestamp($2)"
        connection.pgconn.prepare(b"", sql.encode())
        assert connection.pgconn.describe_prepared(b"").nparams == 2
        result = connection.pgconn.exec_prepared(b"", [str(time).encode(), b"0"])
        return [(int(result.get_value(0, 0)),)]


@pytest.mark.parametrize(
    "send_panel",
    [
        send_script,
        send_http_parameter,
        send_flight_literal,
        send_flight_parameter,
        send_postgres_literal,
        send_postgres_description,
    ],
)
def test_recurring_panel_uses_no_engine_of_a_new_snapshot(cluster, send_panel):
    cluster.execute(CREATE_VISITS)
    cluster.seal()
    client, minutes = QueryClient(cluster), itertools.count(1)

    def check_panel(added_count):
        minute = next(minutes)
        rows = send_panel(client, START + datetime.timedelta(minutes=minute))
        assert [tuple(row) for row in rows] == [(minute + added_count,)]

    for _ in range(3):
        check_panel(0)
    use_count = get_metric(cluster, "engine_uses_total")
    assert use_count > 0
    for added_count in (1, 2):
        cluster.execute(f"INSERT INTO visits VALUES (0, '{START}')")
        cluster.seal()
        check_panel(added_count)
    assert get_metric(cluster, "engine_uses_total") == use_count


def test_description_follows_the_catalog(cluster):
    def describe_column(day):
        with QueryClient(cluster).connect_flight() as connection, connection.cursor() as cursor:
            sql = f"SELECT max(id) AS newest FROM visits WHERE time > '2026-01-0{day}'"
            schema = cursor.adbc_execute_schema(sql)
            cursor.execute(sql)
            assert cursor.fetch_arrow_table().schema == schema
            return str(schema.field(0).type)

    for statement, expected in (
        (CREATE_VISITS, "int64"),
        ("ALTER TABLE visits ALTER id TYPE DOUBLE", "double"),
    ):
        cluster.execute(statement)
        cluster.seal()
        assert [describe_column(day) for day in (1, 2, 3)] == [expected] * 3


def test_remembered_setting_depends_on_the_catalog_and_the_earlier_settings(cluster):
    cluster.execute("CREATE SCHEMA archive", "CREATE TABLE archive.visits AS SELECT 7 AS id")
    cluster.seal()
    client, sql = (
        QueryClient(cluster),
        "USE archive; SELECT id || current_setting('TimeZone') FROM visits",
    )
    for zone in ("Asia/Tokyo", "UTC", "Asia/Tokyo"):
        assert client.query_value(f"SET TimeZone = '{zone}'; {sql}") == f"7{zone}"
    limited_client = create_client(cluster, "visitor", "--allow=main.visits")
    assert "is limited to" in get_error(limited_client, sql)
    cluster.execute("DROP SCHEMA archive CASCADE")
    cluster.seal()
    assert "archive" in get_error(client, "SET TimeZone = 'UTC'; USE archive; SELECT 1")


def test_variable_of_the_clock_is_computed_each_time(cluster):
    sql = "SET VARIABLE start = now(); SELECT epoch_us(getvariable('start'))"
    values = [QueryClient(cluster).query_value(sql) for _ in range(3)]
    assert values == sorted(set(values))


def test_failure_of_a_worker_reveals_no_message_of_the_engine(start_cluster):
    """The cause can be another token's statement, and can name the secret path of its slice."""
    cluster = start_cluster("--query-arg=--reuse-min-rows=0")
    cluster.execute("CREATE TABLE visits AS SELECT range % 15000 AS id FROM range(100000)")
    cluster.seal()
    sql = """WITH counts AS (SELECT id, count(*) FROM visits GROUP BY id)
        SELECT repeat(first.id::VARCHAR, 50), second.id FROM counts AS first, counts AS second"""
    with QueryClient(cluster).connect_postgres() as connection:
        rows = connection.cursor().stream(sql)
        next(rows)
        for process in cluster.get_process_tree("query-0")[1:]:
            process.kill()
        with pytest.raises(psycopg.Error, match=r"^the request worker failed$"):
            list(rows)
    assert "a worker has failed" in cluster.read_log("query-0")
