"""A column type that a command has inferred from one file changes no value of another file."""

import pyarrow as pa
import pytest

from tests.regressions.load_support import Loader, Refusal, encode_parquet

CODE_FILES = {
    "parquet": [encode_parquet(pa.table({"zip": [value]})) for value in [10115, "01067"]],
    "nested_json": ['{"address": {"zip": 10115}}\n', '{"address": {"zip": "01067"}}\n'],
    "control_csv": ["id,zip\n1,10115\n", "id,zip\n2,01067\n"],
    "control_json": ['{"zip": 10115}\n', '{"zip": "01067"}\n'],
}


@pytest.mark.parametrize("name", CODE_FILES)
def test_code_in_a_later_file_keeps_its_zero(shared_cluster, tmp_path, name):
    loader = Loader(shared_cluster, tmp_path)
    paths = [
        loader.write_file(f"part-{index}", file) for index, file in enumerate(CODE_FILES[name])
    ]
    assert "is a code" in loader.load(*paths).stderr
    assert len(loader.get_rows()) == 1
    loader.load(*paths, "--mode=replace").check_returncode()
    assert "01067" in str(loader.get_rows()[1])


@pytest.mark.parametrize(
    "files",
    [
        {"a.csv": "id,version\n1,1.10\n", "b.csv": "id,version\n2,1.9\n3,1.1\n"},
        {"version=1.10/a.csv": "id\n1\n", "version=1.1/a.csv": "id\n2\n"},
    ],
    ids=["column", "directory"],
)
def test_replace_does_not_merge_versions(shared_cluster, tmp_path, files):
    loader = Loader(shared_cluster, tmp_path)
    arguments = [*(loader.write_file(*item) for item in files.items()), "--mode=replace"]
    assert "a version" in loader.load(*arguments).stderr
    loader.load(*arguments, "--decimal=point").check_returncode()
    assert loader.get_rows("version")[0] == ("1.1",)


def test_control_one_file_of_versions_is_refused(shared_cluster, tmp_path):
    contents = "id,version\n1,1.10\n2,1.9\n3,1.1\n"
    Loader(shared_cluster, tmp_path).check(None, contents, Refusal("a version"), "--mode=replace")
