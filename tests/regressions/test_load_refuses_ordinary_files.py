"""Files as common programs write them are loaded."""

import gzip
import random
import struct

import pyarrow as pa
import pytest

from tests.regressions.load_support import Loader, Refusal


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


@pytest.mark.parametrize(
    "text",
    [
        ",city,weight\n0,Hamburg,12.5\n1,Bremen,7.25\n",
        '{"stop": {"city": "Hamburg", "dock": 4}}\n{"stop": {"city": "Bremen"}}\n',
    ],
    ids=["index_column", "optional_key"],
)
def test_a_second_file_of_the_same_shape(loader, text):
    loader.check(None, [text, text], [("4",)], columns="count(*)")


@pytest.mark.parametrize(
    ("definition", "value", "expected"),
    [
        (None, "2027-01-08 10:00:00 +02:00", "2027-01-08 08:00:00+00"),
        (None, "2027-01-08T10:00+02:00", "2027-01-08 08:00:00+00"),
        (None, "2027-01-08 10:00:00,123", "2027-01-08 10:00:00.123"),
        (None, "2027-01-08 01:00:00 PM", "2027-01-08 13:00:00"),
        (None, "9999-12-31 23:59:59.9999999", "9999-12-31 23:59:59.9999999"),
        ("id INT, v TIMESTAMPTZ", "2027-01-08 10:00:00 Europe/Amsterdam", "2027-01-08 09:00:00+00"),
    ],
)
def test_iso_timestamps(loader, definition, value, expected):
    loader.check(definition, f'id,v\n1,"{value}"\n', [("1", expected)])


def test_a_large_file_with_multiline_values(loader):
    generator, row_count = random.Random(1), 1_500_000
    lines = (
        f'{index},"Customer {generator.randrange(10 ** generator.randint(1, 9))} Holding '
        f'and Logistics GmbH\nHafenstrasse {generator.randrange(200)}\nSpringfield, IL",1.5\n'
        for index in range(row_count)
    )
    text = "id,address,weight\n" + "".join(lines)
    loader.check(None, text, [(str(row_count),)], "--quote", "double", columns="count(*)")
    loader.cluster.execute(f"DROP TABLE {loader.table_name}")
    (loader.directory / "part-0").unlink()


def test_zstd_with_a_skippable_frame(loader):
    frame = pa.compress(b"id\n1\n", "zstd", asbytes=True)
    loader.check(None, struct.pack("<III", 0x184D2A50, 4, len(frame)) + frame, [("1",)])


def test_an_object_with_thousands_of_keys_asks_for_a_map(loader):
    text = "".join(f'{{"prices": {{"SKU{index}": 1.5}}}}\n' for index in range(12_000))
    loader.check(None, text, Refusal('"prices" has more than'))
    loader.check("prices MAP(VARCHAR, DOUBLE)", text, [("12000",)], columns="count(*)")


def test_prices_that_may_be_versions_need_an_option(loader):
    text = "id,price\n1,3.5\n2,12.50\n"
    loader.check(None, text, Refusal("`decimal`"))
    loader.check(None, text, [("3.5",), ("12.5",)], "--decimal", "point", columns="price")


@pytest.mark.parametrize(
    ("suffix", "expected"),
    [
        (bytes(3 << 20), [("1",)]),
        (bytes(7) + gzip.compress(b"2\n") + bytes(1), [("1",), ("2",)]),
        (bytes(7) + b"2\n", Refusal("cannot read the file")),
        (gzip.compress(b"2\n")[:-1], Refusal("cannot read the file")),
    ],
    ids=["padding", "padded members", "other bytes", "truncated member"],
)
def test_gzip_with_zero_padding(loader, suffix, expected):
    loader.check(None, gzip.compress(b"id\n1\n") + suffix, expected)
