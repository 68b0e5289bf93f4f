"""Rolling partitions on a cluster. PARTITION_SEED_COUNT makes the differential test longer."""

import os
import random
import re
import shlex
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import adbc_driver_flightsql.dbapi as flight_sql
import duckdb
import numpy as np
import pyarrow as pa
import pytest

from harness import wait_until

DATA_DIRECTORY = Path(__file__).parent / "data"
SETUP = (DATA_DIRECTORY / "partition_setup.sql").read_text()
# `#` and `?` stand for random numbers.
STATEMENTS = (DATA_DIRECTORY / "partition_statements.txt").read_text().splitlines()
OBSERVATIONS = ["SELECT typeof(t), t::VARCHAR FROM t ORDER BY ALL", "FROM dependent ORDER BY ALL"]
CRASH_POINTS = ["seal.before_checkpoint", "seal.after_checkpoint", None]
FEW_PARTITIONS = "--gateway-arg=--max-partitions=3"


def get_partition_count(cluster):
    tables = cluster.run_cli_json("table", "list")
    return next(table["partition_count"] for table in tables if table["name"] == "t")


def run_on_plain_table(connection, script):
    """Returns the sorted rows of RETURNING, or "error"."""
    connection.begin()
    try:
        rows = connection.execute(script).fetchall()
        connection.commit()
    except duckdb.Error:
        connection.rollback()
        return "error"
    return sorted(map(str, rows)) if "RETURNING" in script else []


def run_on_cluster(cluster, script):
    try:
        rows = cluster.execute(script)
    except flight_sql.ProgrammingError:
        return "error"
    return sorted(map(str, rows)) if "RETURNING" in script else []


def ingest_rows(cluster, identifiers):
    """It fails while a column's default does not fit the column's altered type."""
    try:
        cluster.ingest("t", pa.table({"id": identifiers}), mode="append")
    except flight_sql.ProgrammingError:
        return "error"
    return []


def crash_gateway(cluster, crash_point):
    name = cluster.get_active_gateway()
    if crash_point:
        cluster.execute("CREATE OR REPLACE TABLE other (id INTEGER)")
        cluster.arm_crash_point(name, crash_point, "kill")
        cluster.seal()
        cluster.wait_for_process_state(name, "exited")
    cluster.restart_process(name)


@pytest.mark.parametrize("seed", range(int(os.environ.get("PARTITION_SEED_COUNT", "1"))))
def test_random_statements_give_the_results_of_a_plain_table(start_cluster, seed):
    cluster, generator = start_cluster(FEW_PARTITIONS), random.Random(seed)
    plain = duckdb.connect()
    plain.execute("ATTACH ':memory:' AS freight; USE freight;" + SETUP)
    cluster.execute(SETUP)
    if seed % 2 == 0:
        # Without a check or a generated column, ingests take the append path.
        script = """CREATE OR REPLACE TABLE t (id INTEGER NOT NULL, amount INTEGER DEFAULT 7,
            label VARCHAR, tags INTEGER[], mood mood DEFAULT 'ok', twice INTEGER)"""
        plain.execute(script)
        cluster.execute(script)
    cluster.run_cli("table", "partition", "t", "--max-rows", 4)
    partition_counts = []
    for step in range(120):
        template = generator.choice([*STATEMENTS, "TRUNCATE t"])
        script = re.sub("[#?]", lambda _: str(generator.randrange(60)), template)
        context = f"seed {seed}, step {step}: {script}"
        assert run_on_cluster(cluster, script) == run_on_plain_table(plain, script), context
        if generator.random() < 0.6:
            identifiers = generator.sample(range(60), 3)
            insert = f"INSERT INTO t (id) SELECT unnest({identifiers})"
            assert ingest_rows(cluster, identifiers) == run_on_plain_table(plain, insert), context
        expected = [plain.execute(sql).fetchall() for sql in OBSERVATIONS]
        if step % 40 == 39:
            crash_gateway(cluster, CRASH_POINTS[step // 40])
        if generator.random() < 0.4:
            with cluster.connect_reader(cluster.seal()) as reader:
                assert [reader.execute(sql).fetchall() for sql in OBSERVATIONS] == expected, context
            partition_counts.append(get_partition_count(cluster))
        elif generator.random() < 0.5:
            assert [cluster.execute(sql) for sql in OBSERVATIONS] == expected, context
    assert max(partition_counts) >= 3
    cluster.run_cli("table", "unpartition", "t")
    assert get_partition_count(cluster) == 0
    assert [cluster.query(sql, cluster.seal()) for sql in OBSERVATIONS] == expected


def test_qualified_string_resolves_as_on_a_plain_table(cluster):
    plain = duckdb.connect()
    setup = "CREATE TABLE t AS SELECT 1 AS id"
    plain.execute(setup)
    cluster.execute(setup, "ALTER TABLE t SET (partition_max_rows = 4)")
    for script in [
        "INSERT INTO main.'t' SELECT 2",
        "DELETE FROM main.'t'",
        "DROP TABLE main.'t'",
        "UPDATE 't' SET id = 3",
        "CREATE OR REPLACE TABLE main.'t' AS SELECT id + 1 AS id FROM t",
    ]:
        assert run_on_cluster(cluster, script) == run_on_plain_table(plain, script), script
        assert cluster.execute("FROM t") == plain.execute("FROM t").fetchall(), script


def fill_partitions(cluster, partition_count, row_count):
    cluster.execute("CREATE TABLE t (id BIGINT, version BIGINT DEFAULT 0)")
    cluster.run_cli("table", "partition", "t", "--max-rows", row_count)
    for index in range(partition_count):
        cluster.ingest("t", pa.table({"id": range(index * row_count, (index + 1) * row_count)}))
        cluster.seal()


def test_a_crash_in_the_middle_of_a_merge_keeps_each_row_once(start_cluster):
    cluster = start_cluster(FEW_PARTITIONS)
    name = cluster.get_active_gateway()
    cluster.arm_crash_point(name, "partition.after_compaction_step", "kill")
    fill_partitions(cluster, 3, 500_000)
    cluster.wait_for_process_state(name, "exited")
    cluster.ingest("t", pa.table({"id": [1_500_000]}))
    cluster.seal()
    wait_until(lambda: get_partition_count(cluster) == 3, "the merge is complete")
    cluster.ingest("t", pa.table({"id": [1_500_001]}))
    with cluster.connect_reader(cluster.seal()) as reader:
        identifiers = reader.execute("SELECT id FROM t").fetchnumpy()["id"]
    assert (len(identifiers), identifiers[0]) == (1_500_002, 0)
    assert identifiers[1:][np.diff(identifiers) != 1].tolist() == []


def test_merges_lose_no_concurrent_write(start_cluster):
    cluster = start_cluster(FEW_PARTITIONS, seal_interval="100ms")
    fill_partitions(cluster, 2, 1000)
    name = cluster.get_active_gateway()

    def append_rows():
        for index in range(2, 42):
            cluster.ingest("t", pa.table({"id": range(index * 1000, (index + 1) * 1000)}))
            assert cluster.query("SELECT count(*) - count(DISTINCT id) FROM t") == [(0,)]

    update_count = 0
    with ThreadPoolExecutor() as executor:
        appends = executor.submit(append_rows)
        while not appends.done():
            cluster.execute("UPDATE t SET version = version + 1 WHERE id < 2000")
            update_count += 1
        appends.result()
    assert cluster.sum_metric("pagelayer_gateway_merged_partition_rows_total", name) >= 2000
    rows = cluster.query("SELECT version, count(*) FROM t GROUP BY 1 ORDER BY 1", cluster.seal())
    assert rows == [(0, 40_000), (update_count, 2000)]


def test_an_open_transaction_delays_the_roll_and_keeps_its_rows(cluster):
    fill_partitions(cluster, 1, 10)
    with cluster.connect_writer(autocommit=False) as connection, connection.cursor() as cursor:
        cursor.execute("INSERT INTO t (id) VALUES (100)")
        cluster.ingest("t", pa.table({"id": range(10, 20)}))
        cluster.seal()
        assert get_partition_count(cluster) == 2
        cluster.execute("DELETE FROM t WHERE id < 20")
        connection.commit()
    assert cluster.query("SELECT id FROM t", cluster.seal()) == [(100,)]


def test_a_delete_drops_the_partitions_that_it_empties(cluster):
    fill_partitions(cluster, 4, 1000)
    assert get_partition_count(cluster) == 5
    assert cluster.run_cli_json("sql", "DELETE FROM t WHERE id < 2500")["row_count"] == 2500
    assert get_partition_count(cluster) == 3
    assert cluster.query("SELECT min(id), count(*) FROM t", cluster.seal()) == [(2500, 1500)]


def test_a_driver_sees_one_table(cluster):
    fill_partitions(cluster, 1, 10)
    cluster.execute("CREATE VIEW v AS FROM t")
    with cluster.connect_writer() as connection:
        (catalog,) = connection.adbc_get_objects(depth="tables").read_all().to_pylist()
        assert connection.adbc_get_table_schema("t").names == ["id", "version"]
    tables = [
        table for schema in catalog["catalog_db_schemas"] for table in schema["db_schema_tables"]
    ]
    assert {table["table_name"]: table["table_type"] for table in tables} == {
        "t": "TABLE",
        "v": "VIEW",
    }


def test_import_and_status_name_the_command(cluster, tmp_path):
    with duckdb.connect(tmp_path / "source.duckdb") as connection:
        connection.execute("""CREATE SCHEMA s; CREATE TABLE small AS SELECT 1;
            CREATE TABLE s."it's large" AS FROM repeat(1::TINYINT, 500_000_000)""")
    hints = cluster.run_cli("import", tmp_path / "source.duckdb").stderr
    (hint,) = cluster.get_status()["partitioning_hints"]
    assert hint["command"] in hints
    assert hint["command"] in cluster.run_cli("status").stdout
    cluster.run_cli(*shlex.split(hint["command"])[1:])
    assert cluster.get_status()["partitioning_hints"] == []
    snapshot_id = cluster.seal()
    assert cluster.query("""SELECT count(*) FROM s."it's large" """, snapshot_id) == [(5 * 10**8,)]


@pytest.mark.parametrize("qualifier", ["", "ops."])
def test_alter_finds_the_same_types_as_on_a_plain_table(cluster, qualifier):
    cluster.execute(
        "CREATE SCHEMA ops; CREATE TYPE code AS BIGINT; CREATE TYPE ops.code AS VARCHAR",
        "CREATE TABLE ops.plain AS SELECT 1 AS id; CREATE TABLE ops.split AS FROM ops.plain",
        "ALTER TABLE ops.split SET (partition_max_rows = 1)",
    )
    expected, actual = (
        cluster.execute(
            "USE ops",
            f"ALTER TABLE {qualifier}{name} ALTER id TYPE code",
            f"ALTER TABLE {qualifier}{name} ADD COLUMN added code",
            f"SELECT typeof(id), typeof(added) FROM {name}",
        )
        for name in ("plain", "split")
    )
    assert actual == expected


@pytest.mark.parametrize("column_type", ["level", "STRUCT(a INT, b level[])"])
def test_type_of_a_partitioned_table_cannot_be_dropped(cluster, column_type):
    cluster.execute(
        "CREATE TYPE level AS ENUM ('low'); CREATE SEQUENCE ids",
        f"CREATE TABLE alarms (id INT DEFAULT nextval('ids'), value {column_type})",
        "INSERT INTO alarms (value) VALUES (NULL)",
    )
    for sql in [
        "ALTER TABLE alarms SET (partition_max_rows = 9)",
        "ALTER TABLE alarms RESET (partition_max_rows)",
        "ALTER TABLE alarms SET (partition_max_rows = 1)",
        "INSERT INTO alarms (value) VALUES (NULL)",
        "DELETE FROM alarms WHERE id = 1",
    ]:
        cluster.execute(sql)
        cluster.seal()
        with pytest.raises(flight_sql.Error, match="depend"):
            cluster.execute("DROP TYPE level")
    assert cluster.query("SELECT id FROM alarms") == [(2,)]
