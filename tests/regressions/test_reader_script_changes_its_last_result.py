"""After a query in the same script, a reader's last statement has the result that DuckDB gives."""

import pytest
from pagelayer import Reader

from tests.regressions.outcome_support import check_one_of
from tests.regressions.planner_support import open_reader

SCRIPT = 'PREPARE counted AS SELECT 2 AS "{name}"; SELECT 1; EXECUTE counted'


def check_last_result(cluster, kind, name):
    with open_reader(cluster, kind, autoinstall_known_extensions=False) as query:
        check_one_of(query(SCRIPT.format(name=name)), [(2,)])


def test_column_named_count(shared_cluster):
    check_last_result(shared_cluster, "reader", "Count")


@pytest.mark.parametrize(("kind", "name"), [("reader", "total"), ("stock", "Count")])
def test_result_without_the_trigger(shared_cluster, kind, name):
    check_last_result(shared_cluster, kind, name)


@pytest.mark.parametrize(
    "last_statements",
    [
        'INSERT INTO counts VALUES (2) RETURNING value AS "Count"',
        "INSERT INTO counts VALUES (2) RETURNING value, value",
        "PREPARE added AS INSERT INTO counts VALUES (2); EXECUTE added",
        """PREPARE added AS INSERT INTO counts VALUES (2) RETURNING value AS "Success";
            EXECUTE added; BEGIN""",
        "INSERT INTO counts VALUES (2); PIVOT counts ON value; DROP TABLE counts",
        "INSERT INTO counts VALUES (2); CREATE TEMP TABLE wide AS PIVOT counts ON value",
    ],
)
def test_names_and_rows_equal_those_of_duckdb(shared_cluster, last_statements):
    script = f"CREATE TEMP TABLE counts (value INTEGER); SELECT 1 AS first; {last_statements}"
    results = []
    for is_stock in [False, True]:
        endpoints = shared_cluster.endpoints
        with Reader(endpoints.mounts[0], endpoints.database, shared_cluster.seal()) as reader:
            result = (reader.connection if is_stock else reader).execute(script)
            results.append(([column[0] for column in result.description], result.fetchall()))
    assert results[0] == results[1]
