"""Reuse changes no function's result type."""

from tests.regressions.reuse_support import open_reuse_checker

EVENTS = """CREATE TABLE events AS
    SELECT range::INTEGER AS id, DATE '2027-01-04' + id % 11 AS day FROM range(5000)"""


def test_histogram_bins_keep_their_type(start_cluster):
    with open_reuse_checker(start_cluster, EVENTS) as checker:
        for column in ("day", "id"):
            bins = f"equi_width_bins(min({column}), max({column}), 3, false)"
            checker.check_recurring_query(f"SELECT {bins} AS bins FROM events")
            checker.check_recurring_query(f"SELECT {bins}::VARCHAR AS bins FROM events")
