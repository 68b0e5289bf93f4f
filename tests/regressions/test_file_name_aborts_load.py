"""A pattern of `load` treats a name that is not UTF-8 like any other."""

import os

import pytest

from tests.regressions.load_support import Loader


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


def test_latin1_names_are_matched_or_skipped(loader):
    for index, name in enumerate([b"K\xf6ln.csv", b"Lyon.csv", b"K\xf6ln.txt", b".hidden.csv"]):
        loader.write_file(os.fsdecode(name), f"id\n{index}\n")
    assert loader.load(loader.directory / "*.csv").returncode == 0
    assert loader.get_rows() == [("0",), ("1",)]
