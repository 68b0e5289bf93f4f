"""A transaction whose updates succeed also commits, even if its session cannot bind one of the
table's generated columns."""

import pytest

from tests.regressions.availability_support import check_condition
from tests.regressions.replay_support import create_arguments
from tests.test_exact_recovery import count_checkpointed_commits

UPDATES = "UPDATE sales.orders SET mass = 2; UPDATE sales.orders SET mass = mass + 1"


def test_two_updates_commit(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE SCHEMA sales; USE sales; CREATE TYPE status AS ENUM ('open', 'void');"
        "CREATE TABLE orders (mass INT, state TEXT, code AS (state::status));"
        "INSERT INTO orders VALUES (0, 'open')"
    )
    cluster.execute("UPDATE sales.orders SET mass = 1")
    result = cluster.run_cli("sql", UPDATES, check=False)
    check_condition(result.returncode == 0, result.stderr)
    assert cluster.execute("SELECT mass FROM sales.orders") == [(3,)]


def test_script_commits_after_it_leaves_the_schema(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE SCHEMA sales; USE sales; CREATE TYPE status AS ENUM ('open', 'void');"
        "CREATE TABLE orders (mass INT, state TEXT, code AS (state::status))"
    )
    cluster.execute(
        "USE sales; INSERT INTO orders VALUES (0, 'open'); UPDATE orders SET mass = 1; USE main"
    )
    assert cluster.execute("SELECT mass FROM sales.orders") == [(1,)]


@pytest.mark.parametrize("column", ["RowId INT", "rowid AS (mass + 1)"])
def test_updated_load_is_checkpointed_if_a_column_hides_the_row_id(start_cluster, column):
    cluster = start_cluster(*create_arguments())
    cluster.execute(f"CREATE TABLE Orders (mass INT, {column})")
    script = "INSERT INTO orders (mass) FROM range(122880); UPDATE orders SET mass = NULL"
    assert count_checkpointed_commits(cluster, script) == 1
