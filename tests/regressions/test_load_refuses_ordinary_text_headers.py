"""A new table of only text takes an ordinary first row as its column names."""

import pytest

from tests.regressions.load_support import Loader


@pytest.mark.parametrize(
    "contents",
    [
        "Origin,Destination\nHamburg,Rotterdam\nBremen,Antwerp\n",
        "FirstName,LastName\nAnn,Lee\nBob,Ray\n",
        "source,target\nalice,bob\ncarol,dave\n",
        "城市,国家\n上海,中国\n东京,日本\n",
    ],
    ids=["capitalized", "camel_case", "lower_case", "caseless"],
)
def test_an_ordinary_header_is_accepted(shared_cluster, tmp_path, contents):
    Loader(shared_cluster, tmp_path).check(None, contents, [("2",)], columns="count(*)")
