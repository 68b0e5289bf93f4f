"""An ADD COLUMN or DROP COLUMN that changes nothing succeeds beside another open transaction."""

import adbc_driver_manager
import pytest

from tests.regressions.availability_support import CheckError, check_condition
from tests.regressions.replay_support import create_arguments
from tests.test_exact_recovery import run


@pytest.mark.xfail(strict=True, raises=CheckError, reason="the ALTER waits for a checkpoint")
@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE events ADD COLUMN IF NOT EXISTS kind INT",
        "ALTER TABLE events DROP COLUMN IF EXISTS missing",
        "ALTER TABLE IF EXISTS missing ADD COLUMN kind INT",
    ],
)
def test_alter_succeeds_beside_a_transaction(start_cluster, statement):
    cluster = start_cluster(*create_arguments())
    cluster.execute("CREATE TABLE events (id INT, kind INT); CREATE TABLE jobs AS SELECT 1 AS id")
    with cluster.connect_writer(autocommit=False) as connection:
        run(connection, "UPDATE jobs SET id = 2")
        try:
            cluster.execute(statement)
        except adbc_driver_manager.Error as error:
            check_condition("needs a checkpoint" not in str(error), error)
            raise
