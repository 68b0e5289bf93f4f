"""A short run of `make differential-reuse`."""

from tests.reuse.runner import run_seed


def test_generated_queries_match_duckdb():
    counts, reasons, differences = run_seed(1, round_count=3, query_count=200)
    assert not differences, differences[0]
    assert counts["incremental"] + counts["cached"] > counts["queries"] / 2, reasons
    assert counts["incremental"] > counts["cached"] > 0
    assert counts["reuse_failures"] == counts["short_scan_failures"] == 0, reasons
    assert counts["short_scans"] > counts["short_queries"] / 2
