"""`**` loads the files that only a symbolic link leads to."""

from tests.regressions.load_support import Loader


def test_a_linked_directory_is_loaded_once(shared_cluster, tmp_path):
    loader = Loader(shared_cluster, tmp_path)
    loader.write_file("archive/a.csv", "id\n1\n")
    loader.write_file("exports/2026/a.csv", "id\n2\n")
    (tmp_path / "exports/2025").symlink_to("../archive")
    (tmp_path / "exports/previous").symlink_to("../archive")
    (tmp_path / "exports/2026/root").symlink_to(tmp_path)
    loader.write_file("other.csv", "id\n3\n")
    loader.load(tmp_path / "exports/**/*.csv").check_returncode()
    assert loader.get_rows() == [("1",), ("2",)]
