"""A load never changes a value to fit the types of another file, or of a concurrent change."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import pyarrow as pa
import pytest

from tests.regressions.load_support import Loader, encode_parquet


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


@pytest.mark.parametrize(
    ("first", "second", "expected"),
    [
        ("20457", "01067", ["20457", "01067"]),
        ("4940123456", "+4935112345", ["4940123456", "+4935112345"]),
        ("12", "12.5", ["12.0", "12.5"]),
        ("NULL", "7", [None, "7"]),
        ("2027-01-08", "2027-01-08 10:30:00", ["2027-01-08 00:00:00", "2027-01-08 10:30:00"]),
        ("2027-01-08", "2027-01-08 10:30:00+02", ["2027-01-08", "2027-01-08 10:30:00+02"]),
    ],
)
def test_replace_infers_types_from_all_text_files(loader, first, second, expected):
    files = [f"id,v\n1,{first}\n", f"id,v\n2,{second}\n"]
    loader.check(None, files, [(value,) for value in expected], "--mode", "replace", columns="v")


def test_replace_infers_types_from_all_parquet_files(loader):
    rows = [
        {"rate": Decimal("1.5"), "stop": {"city": "Hamburg"}},
        {"rate": Decimal("2.375"), "stop": {"city": "Dresden", "dock": 4}},
    ]
    files = [encode_parquet(pa.Table.from_pylist([row])) for row in rows]
    expected = [("1.500", "Hamburg", None), ("2.375", "Dresden", "4")]
    loader.check(None, files, expected, "--mode", "replace", columns="rate, stop.*")


def test_replace_refuses_a_directory_column_that_the_first_file_lacks(loader):
    paths = [loader.write_file(name, "id\n1\n") for name in ["a.csv", "day=2027-01-08/a.csv"]]
    assert 'no column "day"' in loader.load(*paths, "--mode", "replace").stderr
    assert loader.get_rows() == []


def test_a_later_code_is_refused_for_a_column_that_the_command_made_numeric(loader):
    paths = [loader.write_file(f"{code}.csv", f"code\n{code}\n") for code in ["20457", "01067"]]
    assert "'01067' is a code" in loader.load(*paths).stderr
    assert loader.get_rows() == [("20457",)]


@pytest.mark.parametrize(
    ("exists", "key", "row_count"),
    [(False, "", 100), (True, "", 100), (False, "PRIMARY KEY", 100), (True, "", 100_000)],
    ids=["created", "replaced", "statement_path", "staged"],
)
def test_a_concurrent_definition_rounds_nothing(start_cluster, tmp_path, exists, key, row_count):
    cluster = start_cluster("--gateway-arg=--staging-threshold=64KiB")
    loader = Loader(cluster, tmp_path)
    # The reader process stays for the next load, which waits for it after its table lookup.
    earlier_processes = cluster.get_process_tree(cluster.get_active_gateway())
    assert loader.post(b"id,weight\n0,0.5\n")[0] == 200
    processes = cluster.get_process_tree(cluster.get_active_gateway())
    readers = [process for process in processes if process not in earlier_processes]
    readers = list(filter(has_low_priority_thread, readers))
    assert readers
    if not exists:
        cluster.execute(f"DROP TABLE {loader.table_name}")
    body = "id,weight\n" + "".join(f"{index},7.5\n" for index in range(1, row_count))
    with ThreadPoolExecutor() as executor:
        for process in readers:
            process.suspend()
        try:
            reply = executor.submit(loader.post, body.encode())
            time.sleep(2)
            loader.create_table(f"id BIGINT {key}, weight BIGINT")
        finally:
            for process in readers:
                process.resume()
    # A lookup that came late has seen the new table, and the value is refused for it.
    status, message = reply.result()
    assert (status in (400, 409), loader.get_rows()) == (True, []), message


def test_staged_loads_of_an_unchanged_table_succeed(start_cluster, tmp_path):
    loader = Loader(start_cluster("--gateway-arg=--staging-threshold=64KiB"), tmp_path)
    text = "id,weight\n" + "".join(f"{index},7.5\n" for index in range(100_000))
    loader.check(None, [text, text], [("200000", "7.5")], columns="count(*), max(weight)")


def has_low_priority_thread(process):
    priorities = [os.getpriority(os.PRIO_PROCESS, thread.id) for thread in process.threads()]
    return max(priorities) > os.getpriority(os.PRIO_PROCESS, 0)
