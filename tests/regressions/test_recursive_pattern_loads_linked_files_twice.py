"""`**` in a pattern of `load` lists no directory again through a link, and no hidden directory."""

import pytest

from tests.regressions.load_support import Loader


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


def test_a_link_to_a_listed_directory_is_not_followed(loader):
    for index, name in enumerate(["0.csv", "1/a/b.csv", "2/a.csv", ".partial/a.csv"]):
        loader.write_file(name, f"id\n{index}\n")
    (loader.directory / "latest").symlink_to("2")
    loader.load(loader.directory / "**/*.csv")
    assert loader.get_rows() == [("0",), ("1",), ("2",)]
    loader.load(loader.directory / "latest/**/*.csv", "--mode", "replace")
    assert loader.get_rows() == [("2",)]
