"""Each statement of a reader's script gets the workarounds that it would get by itself."""

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.planner_support import READERS, open_reader

SET_ZONE = "SET TimeZone = 'America/New_York'"
COUNT = "SELECT count(*) FROM scans WHERE time::DATE = '2025-11-02'"
CREATE = f"CREATE TEMP TABLE report AS {COUNT}"
INSERT = ["CREATE TEMP TABLE report (row_count BIGINT)", f"INSERT INTO report {COUNT}"]
SCRIPTS = {
    "select": ["SELECT 1", SET_ZONE, CREATE],
    "word_returning": [SET_ZONE, "CREATE TEMP TABLE kinds AS SELECT 'returning' AS kind", *INSERT],
    "pivot": [SET_ZONE, "CREATE TEMP TABLE kinds AS PIVOT scans ON kind USING count(*)", *INSERT],
    "pragma": ["PRAGMA disable_progress_bar", SET_ZONE, CREATE],
}


@pytest.fixture(scope="module")
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"""CREATE TABLE {schema}.scans AS
                SELECT 'a' AS kind, TIMESTAMPTZ '2025-11-03 04:30:00Z' AS time"""
        )
        yield schema


def check_report(cluster, schema, kind, scripts):
    with open_reader(cluster, kind, autoinstall_known_extensions=False) as query:
        query(f"SET TimeZone = 'UTC'; USE {schema}")
        for script in scripts:
            query(script)
        check_one_of(query("FROM report"), [(1,)])


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="it is planned too early")
@pytest.mark.parametrize("name", SCRIPTS)
@pytest.mark.parametrize("kind", READERS[:2])
def test_script_counts_the_25th_hour(shared_cluster, schema, kind, name):
    check_report(shared_cluster, schema, kind, ["; ".join(SCRIPTS[name])])


@pytest.mark.parametrize("name", SCRIPTS)
@pytest.mark.parametrize("kind", READERS[:2])
def test_separate_statements_count_the_25th_hour(shared_cluster, schema, kind, name):
    check_report(shared_cluster, schema, kind, SCRIPTS[name])
