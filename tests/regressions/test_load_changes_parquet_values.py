"""A load stores the values of a Parquet or Arrow file, or refuses the file."""

import datetime
import io

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.regressions.load_support import Loader, Refusal, encode_arrow, encode_parquet

HOUR = datetime.timedelta(hours=1)
NANOSECONDS = pa.array([1_700_000_000_123_456_789], pa.timestamp("ns"))
DISTANT_TIMES = pa.array([datetime.datetime(9999, 12, 31)])
with_both_formats = pytest.mark.parametrize("encode", [encode_parquet, encode_arrow])


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


@with_both_formats
def test_durations_keep_their_unit(loader, encode):
    """pandas 2 writes nanoseconds, and pandas 3 and Polars microseconds."""

    def create_table(unit):
        duration = pa.duration(unit)
        nested_type = pa.map_(pa.string(), pa.large_list(pa.struct([("a", duration)])))
        nested = pa.array([[("k", [{"a": HOUR}, None])]], nested_type)
        return pa.table({"id": [7], "v": pa.array([HOUR], duration), "nested": nested})

    files = [encode(create_table(unit)) for unit in ["ns", "us", "s"]]
    expected = [("7", "01:00:00", "01:00:00")] * 3
    loader.check(None, files, expected, columns="id, v, nested['k'][1].a")


@with_both_formats
def test_pandas_period_is_refused(loader, encode):
    frame = pd.DataFrame({"v": pd.period_range("2027-01", periods=1, freq="M")})
    loader.check(None, encode(pa.Table.from_pandas(frame)), Refusal("pandas periods"))


@with_both_formats
@pytest.mark.parametrize("definition", [None, "id INTEGER, v INTEGER"])
@pytest.mark.parametrize("ids", [range(100, 300_000), range(7, -6, -3), [100, 101, 105]], ids=str)
def test_named_pandas_index_is_stored(loader, encode, definition, ids):
    frame = pd.DataFrame({"v": ids}, pd.Index(ids, name="id"))
    table = pa.Table.from_pandas(frame, preserve_index=True)
    expected = [(str(len(ids)),)]
    loader.check(definition, encode(table), expected, columns="count(*) FILTER (id = v)")


@with_both_formats
@pytest.mark.parametrize("definition", [None, "id INTEGER, v INTEGER"])
@pytest.mark.parametrize("ids", [range(100, 300_000), range(7, -6, -3)], ids=str)
def test_named_range_index_is_refused(loader, encode, definition, ids):
    """A RangeIndex is only in the file's metadata, which a sort of the rows does not change."""
    table = pa.Table.from_pandas(pd.DataFrame({"v": ids}, pd.Index(ids, name="id")))
    loader.check(definition, encode(table.sort_by("v")), Refusal("index=True"))


@with_both_formats
@pytest.mark.parametrize(
    ("definition", "name", "row_count"), [(None, None, 2), ("v INT", "id", 2), (None, "id", 1)]
)
def test_unnamed_unknown_or_stale_index_is_left_out(loader, encode, definition, name, row_count):
    table = pa.Table.from_pandas(pd.DataFrame({"v": [5, 5]}, pd.RangeIndex(2, name=name)))
    loader.check(definition, encode(table.slice(0, row_count)), [("5",)] * row_count)


@pytest.mark.parametrize(
    ("definition", "columns", "expected"),
    [
        (None, {"v": NANOSECONDS}, [("2023-11-14 22:13:20.123456789",)]),
        (
            None,
            {"v": pa.ListArray.from_arrays([0, 1], NANOSECONDS)},
            [("['2023-11-14 22:13:20.123456789']",)],
        ),
        (None, {"v": DISTANT_TIMES}, [("9999-12-31 00:00:00",)]),
        ("v TIMESTAMP", {"v": NANOSECONDS}, Refusal("would change")),
        (None, {"v": NANOSECONDS, "w": DISTANT_TIMES}, Refusal("no type holds both")),
    ],
)
def test_int96_timestamps(loader, definition, columns, expected):
    output = io.BytesIO()
    pq.write_table(pa.table(columns), output, use_deprecated_int96_timestamps=True)
    loader.check(definition, output.getvalue(), expected)


@pytest.mark.parametrize(
    ("text", "expected"), [("Bern", [("Bern",)]), ("Zürich", Refusal("as escapes"))]
)
def test_text_without_an_annotation_is_not_escaped(loader, text, expected):
    """Impala and old Hive write strings as plain BYTE_ARRAY."""
    table = pa.table({"v": pa.array([text], pa.binary())})
    loader.check("v VARCHAR", encode_parquet(table), expected)


@pytest.mark.parametrize(
    ("text", "expected"),
    [('{"a":1}', Refusal("as a string")), ("[1]", Refusal("as a string")), ("a", [('"a"',)])],
)
def test_json_without_an_annotation_does_not_become_a_string(loader, text, expected):
    loader.check("v JSON", encode_parquet(pa.table({"v": pa.array([text], pa.binary())})), expected)


@pytest.mark.parametrize(
    ("definition", "expected"),
    [
        ("v BIGINT", [("1234567891",)]),
        ("v DOUBLE", [("1234567891.0",)]),
        ("v VARCHAR", [("1234567891",)]),
        (None, Refusal("into a BIGINT column")),
    ],
)
def test_duration_is_an_integer_for_a_column_without_intervals(loader, definition, expected):
    table = pa.table({"v": pa.array([1234567891], pa.duration("ns"))})
    loader.check(definition, encode_parquet(table), expected)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an INTERVAL has no nanoseconds")
def test_duration_with_nanoseconds_creates_a_table(loader):
    table = pa.table({"v": pa.array([1234567891], pa.duration("ns"))})
    loader.check(None, encode_parquet(table), [("1234567891",)])
