"""If one file of a commit groups digits with points, another file's point is no decimal point."""

from tests.regressions.load_support import Loader
from tests.regressions.outcome_support import check_one_of

FILES = ["id,v\n1,12.500\n2,1.125\n", "id,v\n3,1.234.567\n"]


def check_load(cluster, directory, files):
    loader = Loader(cluster, directory)
    paths = [loader.write_file(f"part-{index}.csv", text) for index, text in enumerate(files)]
    result = loader.load(*paths, "--mode", "replace")
    values = sorted(float(text) for (text,) in loader.get_rows("v"))
    check_one_of((result.returncode, values), (1, []), (0, [1125, 12500, 1234567]))


def test_grouped_number_in_the_second_file(shared_cluster, tmp_path):
    check_load(shared_cluster, tmp_path, FILES)


def test_grouped_number_in_the_first_file(shared_cluster, tmp_path):
    check_load(shared_cluster, tmp_path, FILES[::-1])


def test_files_that_each_show_their_separator(shared_cluster, tmp_path):
    files = ["id;v\n1;12.500\n2;-11,25\n", "id;v\n3;-7,5\n"]
    loader = Loader(shared_cluster, tmp_path)
    paths = [loader.write_file(f"part-{index}.csv", text) for index, text in enumerate(files)]
    assert loader.load(*paths, "--mode", "replace").returncode == 0
    assert sorted(float(text) for (text,) in loader.get_rows("v")) == [-11.25, -7.5, 12500]
