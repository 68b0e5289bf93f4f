"""`pagelayer load`."""

import gzip
from concurrent.futures import ThreadPoolExecutor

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
