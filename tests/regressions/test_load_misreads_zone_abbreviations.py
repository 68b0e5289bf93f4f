"""A load stores the instant that a zone abbreviation stands for, or refuses the value."""

import pyarrow as pa
import pytest

from tests.regressions.load_support import Loader, Refusal, encode_parquet

ENCODERS = {
    "csv": lambda text: f"id,v\n1,{text}\n",
    "json": lambda text: f'{{"id": 1, "v": "{text}"}}\n',
    "parquet": lambda text: encode_parquet(pa.table({"id": [1], "v": [text]})),
}
REFUSAL = Refusal("abbreviation with several meanings")


@pytest.mark.parametrize("file_format", ENCODERS)
@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("2027-07-01 10:00:00 BST", REFUSAL),
        ("2027-01-05 10:00:00 ast", REFUSAL),
        ("2027-07-01 10:00:00 PST", REFUSAL),
        ("2027-01-05 10:00:00 CET", [("2027-01-05 09:00:00+00",)]),
        ("2027-07-01 10:00:00 EST", [("2027-07-01 15:00:00+00",)]),
        ("2027-07-01 10:00:00 Europe/Isle_of_Man", [("2027-07-01 09:00:00+00",)]),
    ],
)
def test_abbreviation(shared_cluster, tmp_path, file_format, text, expected):
    contents = ENCODERS[file_format](text)
    Loader(shared_cluster, tmp_path).check("id INT, v TIMESTAMPTZ", contents, expected, columns="v")


@pytest.mark.parametrize(
    ("time", "zone", "utc_hour"),
    [
        ("2026-03-15 12:00", "CET", 11),
        ("2026-03-29 01:30", "CET", 0),
        ("2026-03-29 03:00", "CET", None),
        ("2026-10-25 01:30", "CET", None),
        ("2026-10-25 02:30", "CET", 1),
        ("2024-03-30 12:00", "EET", 10),
        ("2024-10-27 02:30", "EET", None),
        ("2027-10-30 12:00", "WET", None),
        ("2027-10-31 01:30", "WET", 1),
        ("2027-03-13 12:00", "PST", 20),
        ("2027-03-14 12:00", "PST", None),
        ("2026-11-01 00:30", "PST", None),
        ("2026-11-01 01:30", "PST", 9),
    ],
)
def test_standard_time_follows_the_dates_of_its_zone(
    shared_cluster, tmp_path, time, zone, utc_hour
):
    Loader(shared_cluster, tmp_path).check(
        "id INT, v TIMESTAMPTZ",
        ENCODERS["csv"](f"{time}:00 {zone}"),
        REFUSAL if utc_hour is None else [(str(utc_hour),)],
        columns="hour(v AT TIME ZONE 'UTC')",
    )
