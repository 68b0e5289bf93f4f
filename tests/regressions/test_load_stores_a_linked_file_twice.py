"""`load` refuses a file that it would store under two names, now or in a repeated command."""

import pytest

from tests.regressions.load_support import Loader


@pytest.fixture
def loader(shared_cluster, tmp_path):
    loader = Loader(shared_cluster, tmp_path)
    loader.write_file("exports/2026/a.csv", "id\n1\n")
    return loader


@pytest.mark.parametrize("mode", ["append", "replace"])
@pytest.mark.parametrize(
    ("link", "target", "patterns"),
    [
        ("exports/latest", "2026", ["**/*/*.csv"]),
        ("exports/2026/latest.csv", "a.csv", ["**/*.csv"]),
        ("exports/2026/latest.csv", "a.csv", ["exports/2026/a.csv", "exports/2026/latest.csv"]),
    ],
)
def test_two_names_of_a_file_are_refused(loader, link, target, patterns, mode):
    loader.create_table("id INT")
    (loader.directory / link).symlink_to(target)
    result = loader.load(*(loader.directory / pattern for pattern in patterns), "--mode", mode)
    assert (result.returncode, loader.get_rows()) == (1, [])
    assert "are the same file" in result.stderr


def test_repeated_path_and_hard_link_are_loaded(loader):
    path = loader.directory / "exports/2026/a.csv"
    (loader.directory / "b.csv").hardlink_to(path)
    loader.load(path, path, loader.directory / "b.csv").check_returncode()
    assert loader.get_rows() == [("1",)] * 3


def test_second_link_to_a_directory_does_not_repeat_a_keyed_file(loader):
    loader.write_file("archive/a.csv", "id\n2\n")
    (loader.directory / "archive/self").symlink_to(".")
    (loader.directory / "exports/latest").symlink_to("2026")
    (loader.directory / "exports/previous").symlink_to("../archive")
    arguments = [loader.directory / "exports/**/*.csv", "--idempotency-key", loader.table_name]
    loader.load(*arguments).check_returncode()
    (loader.directory / "exports/2025").symlink_to("../archive")
    result = loader.load(*arguments)
    assert loader.get_rows() == [("1",), ("2",)]
    assert "are the same directory" in result.stderr
