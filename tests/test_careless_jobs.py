"""A careless statement delays only the writers of its own tables (I19), and can be limited."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from harness import wait_until

RUNAWAY_QUERY = (
    "SELECT sum(hash(a.range * b.range) % 7) AS total FROM range(9000000) a, range(9000000) b"
)
# DuckDB cannot spill the list, and keeps it during the delay.
MEMORY_QUERY = (
    "SELECT length(ids), sleep_ms({delay_ms} + 0 * length(ids)) "
    "FROM (SELECT list(range) AS ids FROM range({row_count}))"
)
HELD_ROW_COUNT = 10_000_000
LARGE_QUERY = "SELECT range AS id, repeat('x', 100) AS text FROM range({})"


def list_statements(cluster):
    return cluster.run_cli_json("statement", "list")


def get_used_mib(cluster):
    [(used_bytes,)] = cluster.execute("SELECT sum(memory_usage_bytes) FROM duckdb_memory()")
    return used_bytes / 2**20


@pytest.mark.parametrize(
    "statement",
    [
        "DROP TABLE IF EXISTS missing",
        "DROP SCHEMA IF EXISTS missing CASCADE",
        "DROP INDEX IF EXISTS missing",
        "DROP TABLE own.report CASCADE",
        "DROP SCHEMA own CASCADE",
        "DROP INDEX own.report_by_id",
        "CREATE TABLE pivoted AS PIVOT own.report ON id USING count(*)",
    ],
)
def test_open_statement_neither_blocks_nor_aborts_writers_of_other_tables(cluster, statement):
    cluster.execute(
        "CREATE TABLE events (id BIGINT); CREATE SCHEMA own;"
        "CREATE TABLE own.report AS SELECT 1 AS id; CREATE INDEX report_by_id ON own.report (id)"
    )
    with cluster.connect_writer(autocommit=False) as connection, connection.cursor() as cursor:
        with cluster.connect_writer(autocommit=False) as other, other.cursor() as other_cursor:
            other_cursor.execute("INSERT INTO events VALUES (1)")
            cursor.execute(statement)
            assert all(
                "*" not in entry["locked_tables"] and "events" not in str(entry["locked_tables"])
                for entry in list_statements(cluster)
            )
            cluster.ingest("events", pa.table({"id": [2]}))
            cluster.execute("DELETE FROM events WHERE id = 0")
            other.commit()
        connection.commit()
    assert cluster.execute("SELECT count(*) FROM events") == [(2,)]


def test_statement_that_waits_for_one_table_does_not_block_its_other_table(cluster):
    cluster.execute(
        "CREATE SCHEMA own; CREATE TABLE own.a AS SELECT 1 id; CREATE TABLE own.b AS SELECT 1 id"
    )
    with (
        ThreadPoolExecutor() as executor,
        cluster.connect_writer(autocommit=False) as connection,
        connection.cursor() as cursor,
    ):
        cursor.execute("UPDATE own.a SET id = 2")
        executor.submit(cluster.execute, "DROP SCHEMA own CASCADE")
        wait_until(
            lambda: any(entry["blocked_by"] for entry in list_statements(cluster)), "DROP waits"
        )
        cluster.execute("UPDATE own.b SET id = 2")
        connection.commit()


def test_two_runaway_queries_do_not_starve_a_third(start_cluster):
    cluster = start_cluster("--gateway-arg=--engine-threads=1", seal_interval="500ms")
    gateway = cluster.get_active_gateway()

    def count_long_queries():
        # Only a seal moves a query, and an idle database is not sealed.
        cluster.ingest("events", pa.table({"id": [1]}), "create_append")
        return cluster.sum_metric("pagelayer_gateway_long_queries_total", gateway)

    with ThreadPoolExecutor() as executor:
        try:
            for name in ["first", "second"]:
                executor.submit(cluster.execute, f"CREATE TABLE {name} AS {RUNAWAY_QUERY}")
            wait_until(lambda: count_long_queries() == 2, "both run as long queries")
            sql = "CREATE TABLE third AS SELECT count(sleep_ms(5000)) AS zero"
            third = executor.submit(cluster.execute, sql)
            wait_until(lambda: count_long_queries() == 3, "the third is a long query")
            third.result(60)
            assert len(list_statements(cluster)) == 2
        finally:
            for entry in list_statements(cluster):
                cluster.run_cli("statement", "cancel", entry["id"])


@pytest.mark.parametrize(
    ("prefixes", "is_starved"),
    [
        pytest.param(("", "SELECT 1;"), False, id="others_move"),
        pytest.param(("SELECT 1;", ""), False, id="third_moves"),
        pytest.param(("SELECT 1;", "SELECT 1;"), True, id="none_can_move"),
    ],
)
def test_two_queries_that_hold_the_memory_do_not_starve_a_third(
    start_cluster, prefixes, is_starved
):
    """A script cannot move to a second engine."""
    cluster = start_cluster("--gateway-arg=--engine-memory-limit=512MiB", seal_interval="1h")
    holder = prefixes[0] + MEMORY_QUERY.format(row_count=HELD_ROW_COUNT, delay_ms=600_000)
    third = prefixes[1] + MEMORY_QUERY.format(row_count=2 * HELD_ROW_COUNT, delay_ms=0)
    # A query that moves needs a seal of this write.
    expected = cluster.execute("CREATE TABLE events (id INT)", third)
    with ThreadPoolExecutor() as executor:
        try:
            holders = [executor.submit(cluster.execute, holder) for _ in range(2)]
            wait_until(lambda: get_used_mib(cluster) > 300, "both hold their memory")
            wait_until(
                lambda: all(entry["age_seconds"] > 2 for entry in list_statements(cluster)),
                "both are long",
            )
            if is_starved:
                with pytest.raises(Error, match=r"2 long transactions share .* statement list"):
                    cluster.execute(third)
            else:
                assert cluster.execute(third) == expected
            assert not any(future.done() for future in holders)
        finally:
            for entry in list_statements(cluster):
                cluster.run_cli("statement", "cancel", entry["id"])


def test_statement_that_fills_the_memory_does_not_fail_a_seal(start_cluster):
    cluster = start_cluster("--gateway-arg=--engine-memory-limit=483MiB", seal_interval="1h")
    cluster.execute("CREATE TABLE events (text VARCHAR)")
    limit_query = "SELECT current_setting('memory_limit')"
    holder = "SELECT 1;" + MEMORY_QUERY.format(row_count=25_000_000, delay_ms=600_000)
    with ThreadPoolExecutor() as executor:
        try:
            future = executor.submit(cluster.execute, holder)
            wait_until(lambda: get_used_mib(cluster) >= 480, "it holds its memory")
            rows = pa.table({"text": [f"{index:0200}" for index in range(20_000)]})
            for _ in range(5):
                cluster.ingest("events", rows, "append")
            assert cluster.query("SELECT count(*) FROM events", cluster.seal()) == [(100_000,)]
            assert not future.done()
        finally:
            for entry in list_statements(cluster):
                cluster.run_cli("statement", "cancel", entry["id"])
    wait_until(lambda: cluster.execute(limit_query) == [("483.0 MiB",)], "the limit is restored")


def test_shorter_timeout_of_token_and_client_applies_and_is_logged(cluster, tmp_path):
    config_path = tmp_path / "job.toml"
    arguments = ["--role=writer", "--statement-timeout=3s", "--output", config_path]
    cluster.run_cli("token", "create", "job", *arguments)
    [token] = [one for one in cluster.run_cli_json("token", "list") if one["name"] == "job"]
    assert token["statement_timeout_seconds"] == 3

    def run_sql(*arguments):
        return cluster.run_cli("--config", config_path, "sql", *arguments, check=False)

    wait_until(lambda: run_sql("CREATE TABLE events (id INT)").returncode == 0, "the token works")
    script = "INSERT INTO events VALUES (1); SELECT sleep_ms(600000)"
    assert "timeout of 3s" in run_sql(script, "--statement-timeout=1h").stderr
    assert "timeout of 100ms" in run_sql(script, "--statement-timeout=100ms").stderr
    assert "positive duration" in run_sql(script, "--statement-timeout=0s").stderr
    assert cluster.execute("FROM events") == []
    log = cluster.read_log(cluster.get_active_gateway())
    assert 'token="job" outcome="succeeded" is_ddl=true' in log
    assert log.count('token="job" outcome="cancelled" is_ddl=false') >= 2


@pytest.mark.parametrize("autocommit", [True, False])
def test_result_that_is_never_fetched_is_bounded_and_ends_in_an_error(start_cluster, autocommit):
    cluster = start_cluster("--gateway-arg=--transaction-idle-timeout=2s")
    connection = cluster.connect_writer(autocommit=autocommit)
    with connection.cursor() as cursor:
        cursor.execute(LARGE_QUERY.format(10**12))
        wait_until(lambda: not list_statements(cluster), "the query has ended", 120)
        with pytest.raises((Error, pa.ArrowException, OSError), match="fetched no rows"):
            for _ in cursor.fetch_record_batch():
                pass
    with contextlib.suppress(Error):
        connection.close()


def test_streamed_result_is_complete_or_reports_its_error(cluster):
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        for row_count in [150_000, 1_500_000]:
            cursor.execute(LARGE_QUERY.format(row_count))
            assert cursor.fetch_arrow_table()["id"].to_pylist() == list(range(row_count))
        cursor.execute(LARGE_QUERY.format(10**7) + " WHERE if(id < 3e6, true, error('late'))")
        with pytest.raises((Error, pa.ArrowException, OSError), match="late"):
            cursor.fetch_arrow_table()
