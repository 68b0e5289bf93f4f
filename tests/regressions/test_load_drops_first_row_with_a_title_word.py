"""A load does not silently skip a row of data above the header that starts like a title."""

import pytest

from tests.regressions.load_support import Loader, Refusal


@pytest.mark.parametrize(
    "name", ["Other Ltd", "Export Ltd", "Report Systems", "Date & Fig Co", "Export", "Report year"]
)
def test_row_above_the_header_is_refused(shared_cluster, tmp_path, name):
    contents = f"{name},5\ncustomer,pieces\nAcme,6\nBeta,7\n"
    Loader(shared_cluster, tmp_path).check(
        "customer TEXT, pieces INT", contents, Refusal("looks like data")
    )


def test_status_above_the_header_is_refused(shared_cluster, tmp_path):
    contents = "created,5\nstatus,pieces\nshipped,6\nprinted,7\n"
    Loader(shared_cluster, tmp_path).check(
        "status TEXT, pieces INT", contents, Refusal("looks like data")
    )


def test_sparse_row_with_a_word_and_a_number_is_refused(shared_cluster, tmp_path):
    contents = "Export,5,\ndirection,pieces,note\nImport,6,late\nTransit,7,early\n"
    Loader(shared_cluster, tmp_path).check(
        "direction TEXT, pieces INT, note TEXT", contents, Refusal("looks like data")
    )
