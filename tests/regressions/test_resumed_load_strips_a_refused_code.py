"""A repeated `load` refuses the same codes as its first run."""

from tests.regressions.load_support import Loader


def test_a_refused_code_is_refused_again(shared_cluster, tmp_path):
    loader = Loader(shared_cluster, tmp_path)
    paths = [loader.write_file(f"{code}.csv", f"zip\n{code}\n") for code in ["12345", "01234"]]
    for _ in range(2):
        loader.load(*paths, "--idempotency-key", loader.table_name)
    assert loader.get_rows() == [("12345",)]


def test_a_refused_code_is_refused_with_an_added_option(shared_cluster, tmp_path):
    loader = Loader(shared_cluster, tmp_path)
    paths = [loader.write_file(f"{code}.csv", f"zip\n{code}\n") for code in ["12345", "01234"]]
    for options in [[], ["--date-order", "dmy"]]:
        result = loader.load(*paths, "--idempotency-key", loader.table_name, *options)
        assert "'01234' is a code" in result.stderr


def test_a_resumed_load_accepts_leading_zeros_for_an_existing_table(shared_cluster, tmp_path):
    loader = Loader(shared_cluster, tmp_path)
    loader.create_table("pieces INTEGER")
    paths = [loader.write_file(f"{count}.csv", f"pieces\n{count}\n") for count in ["12", "007"]]
    for selection in [paths[:1], paths]:
        loader.load(*selection, "--idempotency-key", loader.table_name).check_returncode()
    assert loader.get_rows() == [("12",), ("7",)]
