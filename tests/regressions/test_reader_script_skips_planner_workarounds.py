"""Each statement of a reader's script gets the workarounds that it would get by itself."""

import os

import pytest

from tests.regressions.outcome_support import check_one_of, create_schema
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
    "after_query": ["SELECT 1", SET_ZONE, *INSERT],
    "execute": ["SELECT 1", SET_ZONE, INSERT[0], f"PREPARE fill AS {INSERT[1]}", "EXECUTE fill"],
    "explain_analyze": [SET_ZONE, INSERT[0], f"EXPLAIN ANALYZE {INSERT[1]}"],
    "explain_options": [SET_ZONE, INSERT[0], f"EXPLAIN (FORMAT JSON, ANALYZE) {INSERT[1]}"],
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


@pytest.mark.parametrize("name", SCRIPTS)
@pytest.mark.parametrize("kind", READERS[:2])
def test_script_counts_the_25th_hour(shared_cluster, schema, kind, name):
    check_report(shared_cluster, schema, kind, ["; ".join(SCRIPTS[name])])


@pytest.mark.parametrize("name", SCRIPTS)
@pytest.mark.parametrize("kind", READERS[:2])
def test_separate_statements_count_the_25th_hour(shared_cluster, schema, kind, name):
    check_report(shared_cluster, schema, kind, SCRIPTS[name])


@pytest.mark.parametrize("kind", READERS[:2])
def test_call_and_discarded_query_count_the_25th_hour(shared_cluster, schema, kind):
    with open_reader(shared_cluster, kind) as query:
        query(f"{SET_ZONE}; USE {schema}")
        assert query(f"CALL query($${COUNT}$$)") == [(1,)]
        assert query(f"SELECT error('no row') WHERE ({COUNT}) = 0; SELECT 42") == [(42,)]


def test_statement_that_reads_a_pipe_counts_the_25th_hour(shared_cluster, schema):
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, b"id\n1\n2\n")
    os.close(write_descriptor)
    with open(read_descriptor), open_reader(shared_cluster, "reader") as query:
        query(f"{SET_ZONE}; USE {schema}")
        sql = f"SELECT id, ({COUNT}) FROM read_csv('/dev/fd/{read_descriptor}') ORDER BY id"
        assert query(sql) == [(1, 1), (2, 1)]


@pytest.mark.parametrize(
    "suffix",
    [
        "INSERT INTO ids VALUES (1)",
        "INSERT INTO ids VALUES (1) RETURNING 7; INSERT INTO ids VALUES (2)",
        "PRAGMA version; PRAGMA disable_progress_bar",
        "CREATE TEMP TABLE kinds AS PIVOT scans ON kind USING count(*)",
        "PREPARE fill AS INSERT INTO ids VALUES (1); EXECUTE fill",
        "BEGIN; PIVOT scans ON kind USING count(*) GROUP BY kind; ROLLBACK",
    ],
)
def test_script_has_the_result_of_a_stock_connection(shared_cluster, schema, suffix):
    script = f"USE {schema}; CREATE TEMP TABLE ids (id INT); FROM range(5000); {suffix}"
    with (
        open_reader(shared_cluster, "reader") as query,
        open_reader(shared_cluster, "stock") as stock_query,
    ):
        for sql in [script, "FROM ids", "SELECT view_name FROM duckdb_views() WHERE NOT internal"]:
            assert query(sql) == stock_query(sql)
