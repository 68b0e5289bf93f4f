"""`pagelayer load`."""

import gzip
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import wait_until


def test_globs_and_standard_input(shared_cluster, table_name, tmp_path):
    (tmp_path / "a.csv").write_text("Export\n\nID;Price\n1;2,5\n")
    (tmp_path / "b.csv.gz").write_bytes(gzip.compress(b"price,id\n3.5,2\n"))
    result = shared_cluster.run_cli(
        "load", table_name, tmp_path / "*.csv*", "-", standard_input='{"id": 3}'
    )
    assert "a.csv: 1 rows, after the header on line 3" in result.stdout
    assert shared_cluster.execute(f"FROM {table_name}") == [(1, 2.5), (2, 3.5), (3, None)]

    result = shared_cluster.run_cli("load", table_name, tmp_path / "a.csv", "*.none", check=False)
    assert (result.returncode, "no file matches *.none" in result.stderr) == (1, True)
    report = shared_cluster.run_cli_json("load", table_name, tmp_path / "*", "--mode", "replace")
    assert report["row_count"] == 2
    assert shared_cluster.execute(f"FROM {table_name}") == [(1, 2.5), (2, 3.5)]


def test_text_without_a_header_is_refused_or_reported(shared_cluster, table_name):
    def load_text(text):
        arguments = ["load", table_name, "-", "--mode", "replace"]
        return shared_cluster.run_cli(*arguments, standard_input=text, check=False)

    for text in ["Ann,ann@example.com\nBo,bo@example.com\n", "AB-1,bolt\nXY-22,nut\n"]:
        assert "line 1 looks like data" in load_text(text).stderr
    assert "taken as the header: Name, City" in load_text("Name,City\nAnn,Oslo\n").stdout
    assert shared_cluster.execute(f"FROM {table_name}") == [("Ann", "Oslo")]
    assert "warning" not in load_text("line1,id\nMain St,1\n").stdout


@pytest.mark.parametrize("delimiter", ",;", ids=["comma", "semicolon"])
def test_stray_quotes_do_not_merge_rows(shared_cluster, table_name, delimiter):
    stray = 'id,note\n1,"tall\n2,plain\n3,pipe 5"\n'.replace(",", delimiter)
    error = shared_cluster.run_cli("load", table_name, "-", standard_input=stray, check=False)
    assert "its lines look like rows" in error.stderr
    address = f"12 Main St\nSpringfield{delimiter} IL"
    text = f'id{delimiter}note\n0{delimiter}"{address}"\n'
    shared_cluster.run_cli("load", table_name, "-", standard_input=text)
    shared_cluster.run_cli("load", table_name, "-", "--quote", "none", standard_input=stray)
    expected = [(0, address), (1, '"tall'), (2, "plain"), (3, 'pipe 5"')]
    assert shared_cluster.execute(f"FROM {table_name}") == expected


@pytest.mark.parametrize(
    ("column_type", "exact", "lossy"),
    [
        ("DATE", "TIMESTAMP '1960-01-08'", "TIMESTAMP '1960-01-08 10:00:00'"),
        ("DATE[]", "[TIMESTAMP 'infinity']", "[TIMESTAMP '2027-01-08 00:00:01']"),
        ("DATE", "'2027-01-08'", "'2027-01-08 10:00:00'"),
        ("TIME", "TIMESTAMP '1970-01-01 10:00:00'", "TIMESTAMP '2027-01-08 10:00:00'"),
        ("INTEGER", "2.0::DOUBLE", "1.5::DOUBLE"),
    ],
)
def test_typed_values_lose_no_part(shared_cluster, table_name, tmp_path, column_type, exact, lossy):
    shared_cluster.execute(f"CREATE TABLE {table_name} (v {column_type})")
    with duckdb.connect(config={"threads": 1}) as connection:
        for name, rows in [("exact", f"({exact}), (NULL)"), ("lossy", f"({exact}), ({lossy})")]:
            connection.execute(f"COPY (FROM (VALUES {rows}) t(v)) TO '{tmp_path}/{name}.parquet'")
    shared_cluster.run_cli("load", table_name, tmp_path / "exact.parquet")
    result = shared_cluster.run_cli("load", table_name, tmp_path / "lossy.parquet", check=False)
    assert 'column "v", row 2: the value' in result.stderr
    assert shared_cluster.execute(f"SELECT count(*) FROM {table_name}") == [(2,)]


@pytest.mark.parametrize("file_format", ["parquet", "arrow"])
def test_columns_of_the_null_type_become_text(shared_cluster, table_name, tmp_path, file_format):
    rows = pa.table({"id": [1], "note": [None], "tags": [[None]], "pair": [{"a": None, "b": 2}]})
    path = tmp_path / f"nulls.{file_format}"
    if file_format == "parquet":
        pq.write_table(rows, path)
    else:
        with pa.ipc.new_file(path, rows.schema) as writer:
            writer.write_table(rows)
    shared_cluster.run_cli("load", table_name, path)
    types = shared_cluster.execute(f"SELECT typeof(COLUMNS(*)) FROM {table_name}")
    assert types == [("BIGINT", "VARCHAR", "VARCHAR[]", "STRUCT(a VARCHAR, b BIGINT)")]
    shared_cluster.run_cli("load", table_name, "-", standard_input="id,note\n2,late\n")
    assert shared_cluster.execute(f"SELECT note FROM {table_name}") == [(None,), ("late",)]


def test_a_failed_command_continues_without_duplicates(shared_cluster, table_name, tmp_path):
    (tmp_path / "1.csv").write_text("day\n2027-01-08\n")
    (tmp_path / "2.csv").write_text("day\n01/02/2027\n")
    error = shared_cluster.run_cli("load", table_name, tmp_path / "*", check=False).stderr
    assert "2.csv: column \"day\", row 1: '01/02/2027' is ambiguous" in error
    options = ["--date-order", "dmy", "--idempotency-key", error.split()[-1]]
    result = shared_cluster.run_cli("load", table_name, tmp_path / "*", *options)
    assert "1.csv: already loaded" in result.stdout
    rows = shared_cluster.execute(f"SELECT day::VARCHAR FROM {table_name}")
    assert rows == [("2027-01-08",), ("2027-02-01",)]


@pytest.mark.parametrize("later_contents", [b"PAR1\x15 cut off", b"id\n#REF!\n", b"other\n1\n"])
def test_replace_keeps_the_table_if_a_later_file_fails(
    shared_cluster, table_name, tmp_path, later_contents
):
    shared_cluster.execute(f"CREATE TABLE {table_name} AS SELECT 'old' AS name")
    (tmp_path / "a.csv").write_text("id\n1\n")
    (tmp_path / "b é;.data").write_bytes(later_contents)
    arguments = ["load", table_name, tmp_path / "*", "--mode", "replace"]
    result = shared_cluster.run_cli(*arguments, check=False)
    assert (result.returncode, "b é;.data: " in result.stderr) == (1, True), result.stderr
    assert shared_cluster.execute(f"FROM {table_name}") == [("old",)]


@pytest.mark.parametrize("file_format", ["parquet", "csv", "json"])
def test_hive_partitions_become_columns(shared_cluster, table_name, tmp_path, file_format):
    query = """FROM (VALUES (1, DATE '2026-03-01', 'a/b c''d'), (2, DATE '2026-03-02', NULL))
        AS source(id, day, region)"""
    with duckdb.connect(config={"threads": 1}) as connection:
        options = f"FORMAT {file_format}, PARTITION_BY (day, region)"
        connection.execute(f"COPY ({query}) TO '{tmp_path}/hive' ({options})")
        expected = connection.execute(query).fetchall()
    pattern = tmp_path / "hive/*/*/*"
    for mode, copy_count in [("create", 1), ("append", 2), ("replace", 1)]:
        shared_cluster.run_cli("load", table_name, pattern, "--mode", mode)
        rows = shared_cluster.execute(f"FROM {table_name} ORDER BY id")
        assert rows == sorted(expected * copy_count)

    shared_cluster.execute(f"CREATE OR REPLACE TABLE {table_name} (id INTEGER, day INTEGER)")
    error = shared_cluster.run_cli("load", table_name, pattern, check=False).stderr
    assert 'in a directory name: column "day"' in error


def test_a_table_name_follows_the_rules_of_sql(shared_cluster, table_name, tmp_path):
    schema = f"{table_name}_schema"
    shared_cluster.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.events (id INTEGER)")
    [(database,)] = shared_cluster.execute("SELECT current_database()")
    path = tmp_path / "a.csv"
    path.write_text("id\n1\n")
    for name in [f"{schema}.events", f'"{database}"."{schema}".EVENTS', f'{schema}."a.""b"']:
        shared_cluster.run_cli("load", name, path)
    assert shared_cluster.execute(f"FROM {schema}.events") == [(1,), (1,)]
    assert shared_cluster.execute(f'FROM {schema}."a.""b"') == [(1,)]
    for arguments in [["a..b"], ['"a'], ['a"b"'], ["a.b.c.d"], ["a.b", "--schema", schema]]:
        error = shared_cluster.run_cli("load", *arguments, path, check=False).stderr
        assert "expected NAME, or SCHEMA.NAME" in error
    assert shared_cluster.run_cli("load", "missing.events", path, check=False).returncode == 1


def test_each_file_loads_once_across_a_failover(start_cluster, tmp_path):
    cluster = start_cluster(seal_interval="1s")
    cluster.execute("CREATE TABLE t (id INTEGER)")
    for index in range(100):
        (tmp_path / f"{index}.csv").write_text(f"id\n{index}\n")
    active_gateway = cluster.get_active_gateway()
    with ThreadPoolExecutor() as executor:
        report = executor.submit(cluster.run_cli_json, "load", "t", tmp_path / "*.csv", "--wait")
        wait_until(lambda: cluster.execute("FROM t LIMIT 1"), "a file is loaded", 60, 0.01)
        cluster.kill_process(active_gateway)
    rows = cluster.query("FROM t ORDER BY id", report.result()["snapshot_id"])
    assert rows == [(index,) for index in range(100)]
