"""Timestamps of which only some have an offset stay text, in any order of the files."""

from tests.regressions.load_support import Loader


def test_a_later_timestamp_without_an_offset_stays_text(shared_cluster, tmp_path):
    values = ["2027-01-08 10:30:00+02", "2027-01-08 10:30:00"]
    files = [f"id,v\n1,{value}\n" for value in values]
    Loader(shared_cluster, tmp_path).check(
        None, files, [(value,) for value in values], "--mode", "replace", columns="v"
    )
