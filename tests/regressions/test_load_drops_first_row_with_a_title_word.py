"""A load does not silently skip a row of data above the header that starts like a title."""

import pytest

from tests.regressions.load_support import Loader, Refusal

REASON = "a title word marks a title unless the sampled rows have one too"


@pytest.mark.parametrize(
    "name",
    [
        "Other Ltd",
        pytest.param(
            "Export Ltd", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=REASON)
        ),
    ],
)
def test_row_above_the_header_is_refused(shared_cluster, tmp_path, name):
    contents = f"{name},5\ncustomer,pieces\nAcme,6\nBeta,7\n"
    Loader(shared_cluster, tmp_path).check(
        "customer TEXT, pieces INT", contents, Refusal("looks like data")
    )
