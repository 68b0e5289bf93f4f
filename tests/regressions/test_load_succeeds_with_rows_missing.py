"""A load stores every row of its file, or fails."""

import gzip

import pyarrow as pa
import pytest

from tests.regressions.load_support import Loader, Refusal, encode_arrow, encode_parquet


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


@pytest.mark.parametrize(
    ("line_break", "head"),
    [
        ("\r", ['id,"gross\nweight"']),
        ("\r\r\n", ["Weekly report", "id,gross weight"]),
        ("\n", ['id,"gross\rweight"']),
        ("\r\n", ["Weekly\rreport", "id,gross weight"]),
    ],
)
def test_carriage_returns_lose_no_row(loader, line_break, head):
    rows = [(str(index), "12.5") for index in range(1000)]
    loader.check(None, line_break.join([*head, *map(",".join, rows), ""]), rows)


@pytest.mark.parametrize(
    ("definition", "text"),
    [
        ("id INT, weight DOUBLE", "1,12.5\n2,12.5\nid,weight\n"),
        ("id INT, weight DOUBLE, depot TEXT, note TEXT", "1,12.5,HAM,\nid,weight,depot,note\n"),
        ("id INT, weight DOUBLE", "1,\nid,weight\n2,3.5\n"),
        ("name TEXT, city TEXT", "Ann,Oslo\nname,city\nzoe,Rome\n"),
        ("name TEXT", "Ann\nname\nzoe\n"),
        (None, "1,2.5,,,\nid,weight,depot,note,dock\n2,3.5,a,b,c\n"),
    ],
)
def test_rows_above_the_header_are_refused(loader, definition, text):
    loader.check(definition, text, Refusal("line 1 looks like data"))


@pytest.mark.parametrize(
    "title", ["Report\n", "Report,\n", "Exported,2027-01-08\n", "2027-01-08,\n", "2027,\n,\n"]
)
def test_titles_are_skipped(loader, title):
    loader.check("id INT, weight DOUBLE", f"{title}id,weight\n1,2.5\n", [("1", "2.5")])


@pytest.mark.parametrize(
    "text",
    [
        'id,code,item\n1,20001,"Big box\n2,SW1A 1AA,Pallet\n3,20003,Pipe 12"\n',
        'id,code,item\n1,20001,"Big box\n2,SW1A 1AA,Pipe 12"\n',
        'code,item\n20001,"Big box\nSW1A,Pallet\nN1,Crate\nE1,Pipe 12"\n',
        'item\n"Big box\nPallet\nPipe 12"\n',
    ],
)
def test_stray_quotes_are_refused(loader, text):
    loader.check(None, text, Refusal("set the option `quote`"), "--header-line", "1")


@pytest.mark.parametrize("compress", [bytes, gzip.compress])
def test_all_arrow_streams_are_loaded(loader, compress):
    tables = [pa.table({"id": ids}) for ids in [[1, 2], [3], [4]]]
    contents = b"".join(compress(encode_arrow(table, pa.ipc.new_stream)) for table in tables)
    loader.check(None, contents, [("1",), ("2",), ("3",), ("4",)])


def test_other_bytes_after_an_arrow_stream_are_refused(loader):
    first, second = (encode_arrow(pa.table({name: [1]}), pa.ipc.new_stream) for name in "ab")
    loader.check(None, first + second, Refusal("different columns"))
    loader.check(None, first + first[:20], Refusal("not another stream"))


@pytest.mark.parametrize("encode", [encode_arrow, encode_parquet])
def test_concatenated_files_are_refused(loader, encode):
    contents = encode(pa.table({"id": [1]})) + encode(pa.table({"id": [2]}))
    loader.check(None, contents, Refusal("concatenated"))
    texts = ["PAR1PAR1", "ARROW1ARROW1"]
    loader.check(None, encode(pa.table({"id": texts})), [(text,) for text in texts])
