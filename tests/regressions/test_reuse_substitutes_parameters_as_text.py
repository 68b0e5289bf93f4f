"""A query with parameters has the same result with reuse, and changes no other query's result."""

import pytest

from tests.regressions.reuse_support import open_reuse_checker
from tests.reuse.clients import FlightSession, HttpSession

EVENTS = """CREATE TABLE events AS SELECT range AS id, range % 100 AS weight, range // 500 AS day,
    ['PAID', 'UNPAID', 'VOID'][range % 3 + 1] AS status FROM range(5000)"""
WINDOW_QUERY = """SELECT day, sum(count(*)) OVER recent AS total FROM events WHERE weight > ?
    GROUP BY day WINDOW recent AS (ORDER BY day ROWS ? PRECEDING)"""
QUERIES = [
    ("SELECT count(*) AS total FROM events WHERE status IN ?", ["PAID,VOID"]),
    ("SELECT count(*) AS total FROM events WHERE status NOT IN $1", ["PAID,VOID"]),
    ("SELECT count(*) FILTER (status IN /* ? */ $1) AS total FROM events", ["UNPAID"]),
    ("SELECT count(*) AS total FROM events WHERE status IN (?, ?)", ["PAID", "VOID"]),
    ("SELECT sum(weight * $2) AS total, $1 AS label FROM events WHERE id > -$2", ["it's", 3]),
    (WINDOW_QUERY, [2, 50]),
]


@pytest.mark.parametrize("session_class", [HttpSession, FlightSession])
def test_parameters_keep_their_meaning(start_cluster, session_class):
    with open_reuse_checker(start_cluster, EVENTS, session_class=session_class) as checker:
        for sql, parameters in QUERIES:
            assert checker.check_recurring_query(sql, parameters) == "incremental", sql


def test_result_does_not_reach_a_query_with_a_similar_text(start_cluster):
    with open_reuse_checker(start_cluster, EVENTS) as checker:
        checker.check_query("SELECT count(*) AS total FROM events WHERE status IN ?", ["UNPAID"])
        checker.check_query("SELECT count(*) AS total FROM events WHERE status IN ('UNPAID')")
