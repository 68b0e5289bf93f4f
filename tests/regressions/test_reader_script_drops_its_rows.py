"""A reader's `execute` keeps DuckDB's result of a script, and its kinds of parameters."""

import duckdb
import pandas as pd
import pytest
from pagelayer import Reader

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


@pytest.mark.parametrize("prefix", ["SELECT 1", "BEGIN"])
def test_statement_follows_an_unfinished_result(shared_cluster, prefix):
    arguments = shared_cluster.endpoints.mounts[0], shared_cluster.endpoints.database
    with Reader(*arguments, shared_cluster.seal(), {"threads": 2}) as reader:
        reader.execute(prefix)
        for sql in ["SELECT 0", "FROM range(10000000)"]:
            assert reader.execute(sql).fetchone() == (0,)
        assert reader.connection.execute("FROM range(10000000)").fetchone() == (0,)
        assert reader.execute("SELECT 42").fetchall() == [(42,)]


def test_rollback_follows_a_failed_query(shared_cluster):
    with open_reader(shared_cluster, "reader") as query:
        with pytest.raises(duckdb.InvalidInputException, match="expected failure"):
            query("BEGIN; SELECT error('expected failure')")
        assert query("ROLLBACK; SELECT 42") == [(42,)]
