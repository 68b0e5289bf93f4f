"""A reader's `execute` keeps DuckDB's result of a script, and its kinds of parameters."""

import pandas as pd
import pytest

from tests.regressions.planner_support import READERS, open_reader

SCRIPTS = [
    "BEGIN; SELECT 42; COMMIT",
    "CREATE TEMP TABLE staged AS SELECT 42; FROM staged; DROP TABLE staged",
    "SET TimeZone = 'Asia/Tokyo'; SELECT 42; RESET TimeZone",
    "CREATE TEMP TABLE ids (id INT); INSERT INTO ids VALUES (42) RETURNING id; DROP TABLE ids",
    "BEGIN; SELECT 42 -- note\n; CREATE TEMP TABLE ids (id INT); INSERT INTO ids SELECT 1; END",
    "SELECT 1; PIVOT (SELECT 'a' AS kind) ON kind USING sum(42); RESET TimeZone",
    "PREPARE answer AS SELECT 42; SELECT 1; EXECUTE answer; DEALLOCATE answer",
]


@pytest.mark.parametrize("script", SCRIPTS)
@pytest.mark.parametrize("kind", [*READERS[:2], pytest.param("stock", id="control")])
def test_script_returns_its_last_rows(shared_cluster, kind, script):
    with open_reader(shared_cluster, kind) as query:
        assert query(script) == [(42,)]


@pytest.mark.parametrize("kind", [*READERS[:2], pytest.param("stock", id="control")])
def test_dataframe_row_is_a_parameter_set(shared_cluster, kind):
    [(_, row)] = pd.DataFrame({"name": ["a"], "count": [2]}).iterrows()
    with open_reader(shared_cluster, kind) as query:
        assert query("SELECT ?, ?", row) == [("a", 2)]
