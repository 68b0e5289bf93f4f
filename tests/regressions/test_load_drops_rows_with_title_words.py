"""A load does not silently skip rows of data above the header, whatever their first word is."""

from tests.regressions.load_support import Loader, Refusal


def test_rows_of_data_above_the_header_are_refused(shared_cluster, tmp_path):
    contents = "created,5\nexported,7\nstatus,pieces\ncreated,6\nprinted,7\n"
    Loader(shared_cluster, tmp_path).check(
        "status VARCHAR, pieces INTEGER", contents, Refusal("`header_line`")
    )
