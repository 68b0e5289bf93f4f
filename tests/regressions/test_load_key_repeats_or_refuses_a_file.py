"""With an idempotency key, a repeated `load` skips exactly the files that it has loaded."""

import gzip

import pyarrow as pa
import pytest

from tests.regressions.load_support import Loader, encode_arrow


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


def test_a_path_is_loaded_once_however_it_is_spelled(loader):
    loader.write_file("exports/a.csv", "id\n1\n")
    for path in ["./exports/a.csv", "./exports/*.csv", "exports//a.csv"]:
        result = loader.load(f"{loader.directory}/{path}", "--idempotency-key", loader.table_name)
        assert result.returncode == 0, result.stderr
    assert loader.get_rows() == [("1",)]


@pytest.mark.parametrize(
    "contents",
    [
        ",city,weight\n0,Hamburg,12.5\n1,Bremen,7.25\n",
        '{"stop": {"city": "Hamburg", "dock": 4}}\n{"stop": {"city": "Bremen"}}\n',
        encode_arrow(
            pa.table({"note": [None, None], "at": pa.array([1, 2], pa.timestamp("ms", "UTC"))})
        ),
    ],
    ids=["csv", "json", "arrow"],
)
def test_a_file_that_created_its_table_is_skipped(loader, contents):
    arguments = [loader.write_file("part", contents), "--idempotency-key", loader.table_name]
    loader.load(*arguments)
    assert "already loaded, 2 rows" in loader.load(*arguments).stdout
    assert len(loader.get_rows()) == 2


def test_a_file_is_skipped_after_its_column_has_changed(loader):
    loader.create_table("weight BIGINT")
    paths = [loader.write_file(f"{weight}.csv", f"weight\n{weight}\n") for weight in [12, 12.5]]
    key = loader.load(*paths).stderr.split()[-1]
    loader.cluster.execute(f"ALTER TABLE {loader.table_name} ALTER weight TYPE DOUBLE")
    assert loader.load(*paths, "--idempotency-key", key).returncode == 0
    assert loader.get_rows() == [("12.0",), ("12.5",)]


def test_other_bytes_are_a_duplicate_only_with_the_same_values(loader):
    def load_contents(contents):
        return loader.load(
            loader.write_file("part", contents), "--idempotency-key", loader.table_name
        )

    load_contents(b"id\n1\n")
    assert "already loaded" in load_contents(gzip.compress(b"id\n1\n")).stdout
    assert "used for a different request" in load_contents(b"id\n2\n").stderr
    assert loader.get_rows() == [("1",)]
