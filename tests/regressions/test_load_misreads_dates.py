"""A load reads a date as its file means it, or refuses it."""

import pyarrow as pa
import pytest

from tests.regressions.load_support import Loader, Refusal, encode_parquet


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


@pytest.mark.parametrize("definition", [None, "id INTEGER, day DATE"])
@pytest.mark.parametrize("day", ["31-Dec-30", "12/31/49"])
def test_a_year_of_either_century_is_refused(loader, definition, day):
    loader.check(definition, f"id,day\n1,{day}\n", Refusal("write the year with four digits"))


def test_other_short_years_are_read(loader):
    loader.check(
        None,
        "day\n31-Dec-29\n31-Dec-50\n",
        [("2029-12-31",), ("1950-12-31",)],
        "--header-line",
        "1",
    )


@pytest.mark.parametrize(
    ("definition", "contents"),
    [
        ("v STRUCT(due DATE)", '{"v": {"due": "25/01/27"}}'),
        ("v TIMESTAMP[]", "v\n[25/01/27]\n"),
        ("v DATE", encode_parquet(pa.table({"v": ["25/01/27"]}))),
        (None, '{"v": {"rack": "10-11-12"}}'),
    ],
    ids=["json", "csv", "parquet", "new_table"],
)
def test_no_date_gets_a_year_of_the_first_century(loader, definition, contents):
    loader.check(definition, contents, Refusal("a year of four digits"), "--date-order", "dmy")


def test_the_date_order_applies_to_month_names(loader):
    expected = [("2027-01-25",), ("2026-01-25",)]
    loader.check("day DATE", "day\n27-Jan-25\n25-Jan-2026\n", expected, "--date-order", "ymd")
