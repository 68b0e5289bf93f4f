"""A load keeps or refuses a time range, whose end resembles a UTC offset."""

import pytest

from tests.regressions.load_support import Loader, Refusal
from tests.regressions.outcome_support import check_one_of


def check_text_is_kept(cluster, directory, ranges):
    loader = Loader(cluster, directory)
    lines = [f"shipment {index},{text}\n" for index, text in enumerate(ranges)]
    result = loader.load(loader.write_file("slots.csv", "".join(["name,slot\n", *lines])))
    outcome = result.returncode, loader.get_rows("slot")
    check_one_of(outcome, (0, [(text,) for text in ranges]), (1, []))


def test_range_without_spaces(shared_cluster, tmp_path):
    ranges = ["2026-07-05 08:00-12:00", "2026-07-06 13:00-17:00"]
    check_text_is_kept(shared_cluster, tmp_path, ranges)


def test_range_with_spaces(shared_cluster, tmp_path):
    ranges = ["2026-07-05 08:00 - 12:00", "2026-07-06 13:00 - 17:00"]
    check_text_is_kept(shared_cluster, tmp_path, ranges)


@pytest.mark.parametrize(
    "ranges",
    [
        ["2026-07-05 08:00-12:00", "2026-07-06 09:00-11:00"],
        ["2026-07-05 22:00-06:00", "25.07.2026 8:00 -10:30"],
        ["2026-07-05T08:00-11:00"],
    ],
)
def test_ranges_that_all_end_by_noon(shared_cluster, tmp_path, ranges):
    check_text_is_kept(shared_cluster, tmp_path, ranges)


@pytest.mark.parametrize(
    ("definition", "text", "expected"),
    [
        ("v TIMESTAMPTZ", "2026-07-06 13:00-17:00", Refusal("may be a range of times")),
        ("v TIMESTAMPTZ", "2026-07-06T09:00:00-12:30", Refusal("may be a range of times")),
        ("v TIMETZ", "13:00-15:00", Refusal("may be a range of times")),
        ("v TIMESTAMPTZ", "2026-07-06 00:00:00-12:00", [("2026-07-06 12:00:00+00",)]),
        ("v TIMESTAMPTZ", "1800-01-01 00:00:00-15:56:08", [("1800-01-01 15:56:08+00",)]),
        (None, "2026-07-06 14:00+14:00", [("2026-07-06 00:00:00+00",)]),
        (None, "2026-07-06T08:00-05:00", [("2026-07-06 13:00:00+00",)]),
        (None, "2026-07-06 08:00:00-11:00", [("2026-07-06 19:00:00+00",)]),
        ("v TIMESTAMPTZ", "2026-07-06 08:00-11:00", [("2026-07-06 19:00:00+00",)]),
        (None, "2026-07-06 00:00-12", [("2026-07-06 12:00:00+00",)]),
    ],
)
def test_only_a_zone_has_an_offset(shared_cluster, tmp_path, definition, text, expected):
    Loader(shared_cluster, tmp_path).check(definition, f"v\n{text}\n", expected)


@pytest.mark.parametrize("template", ['"{}"', '{{"slot": "{}"}}', '["{}"]'])
def test_range_in_json(shared_cluster, tmp_path, template):
    loader, text = Loader(shared_cluster, tmp_path), "2026-07-06 08:00-11:00"
    result = loader.load(loader.write_file("slots.json", f'{{"v": {template.format(text)}}}\n'))
    outcome = result.returncode, [text in value for (value,) in loader.get_rows()]
    check_one_of(outcome, (0, [True]), (1, []))
