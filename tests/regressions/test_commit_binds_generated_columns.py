"""A transaction whose updates succeed also commits, even if its session cannot bind one of the
table's generated columns."""

import pytest

from tests.regressions.availability_support import CheckError, check_condition
from tests.regressions.replay_support import create_arguments

UPDATES = "UPDATE sales.orders SET mass = 2; UPDATE sales.orders SET mass = mass + 1"


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the count of uncommitted rows binds every column"
)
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
