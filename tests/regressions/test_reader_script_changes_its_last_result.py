"""After a query in the same script, a reader's last statement has the result that DuckDB gives."""

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of
from tests.regressions.planner_support import open_reader

SCRIPT = 'PREPARE counted AS SELECT 2 AS "{name}"; SELECT 1; EXECUTE counted'


def check_last_result(cluster, kind, name):
    with open_reader(cluster, kind, autoinstall_known_extensions=False) as query:
        check_one_of(query(SCRIPT.format(name=name)), [(2,)])


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="it is taken for a row count")
def test_column_named_count(shared_cluster):
    check_last_result(shared_cluster, "reader", "Count")


@pytest.mark.parametrize(("kind", "name"), [("reader", "total"), ("stock", "Count")])
def test_result_without_the_trigger(shared_cluster, kind, name):
    check_last_result(shared_cluster, kind, name)
