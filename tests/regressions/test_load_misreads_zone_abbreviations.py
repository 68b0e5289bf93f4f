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
