"""A load decodes text in its own encoding, and replaces no byte."""

import pytest

from tests.regressions.load_support import Loader, Refusal, encode_form


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


@pytest.mark.parametrize("prefix", ["", "\ufeff"])
@pytest.mark.parametrize("part_type", ["text/csv", "text/csv; charset=UTF-8"])
def test_the_charset_of_a_form_does_not_apply_to_its_files(loader, part_type, prefix):
    body = encode_form([(part_type, f"{prefix}id,city\n1,Köln\n")])
    assert loader.post(body, "multipart/form-data; charset=ISO-8859-1; boundary=B")[0] == 200
    assert loader.get_rows() == [("1", "Köln")]


def test_the_charset_of_a_part_applies(loader):
    body = encode_form([("text/csv; charset=ISO-8859-1", "id,city\n1,Köln\n")])
    assert loader.post(body.decode().encode("latin-1"), "multipart/form-data; boundary=B")[0] == 200
    assert loader.get_rows() == [("1", "Köln")]


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_a_byte_order_mark_overrides_the_option(loader, encoding):
    contents = "id,city\n1,Köln\n".encode(encoding)
    loader.check(None, contents, [("1", "Köln")], "--encoding", "windows-1252")


def test_undecodable_bytes_are_refused(loader):
    text = "id,port\n1,横浜"
    loader.check(None, text, Refusal("not valid Shift_JIS"), "--encoding", "shift_jis")
    loader.check(None, text.encode("utf-16")[:-1], Refusal("not valid UTF-16LE"))
    loader.check(None, text.encode("shift_jis"), [("1", "横浜")], "--encoding", "shift_jis")
