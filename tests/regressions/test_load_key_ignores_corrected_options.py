"""A load's key is not a duplicate if other options give its file other values."""

from tests.regressions.load_support import Loader


def test_a_key_with_another_date_order_is_refused(shared_cluster, tmp_path):
    loader = Loader(shared_cluster, tmp_path)
    path = loader.write_file("a.csv", "id,day\n1,01/02/2027\n")
    arguments = [path, "--mode", "replace", "--idempotency-key", loader.table_name, "--date-order"]
    loader.load(*arguments, "mdy").check_returncode()
    assert "used for a different request" in loader.load(*arguments, "dmy").stderr
