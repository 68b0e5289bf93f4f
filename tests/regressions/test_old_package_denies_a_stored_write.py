"""The package of 0.2.0 raises no ADBC error, which means no effect, for a stored write."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import REPOSITORY_ROOT, wait_until
from tests.regressions.guard_support import (
    execute,
)
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    run_package_script,
)
from tests.regressions.python_package_support import wait_for_statement

PACKAGE_PATH = REPOSITORY_ROOT / "tests/data/python-package-0.2.0.zip"
JOB = """
import sys, adbc_driver_manager, pagelayer
assert "0.2.0.zip" in pagelayer.__file__
with pagelayer.Writer([sys.argv[1]], sys.argv[2]) as writer:
    try:
        writer.query("UPDATE accounts SET balance = balance + 100 RETURNING balance")
    except adbc_driver_manager.Error as error:
        print(repr(error))
    except (pagelayer.OutcomeUnknownError, pagelayer.SessionLostError):
        pass
"""


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the fetch of a duplicate's rows fails"
)
def test_retried_write_with_returning_is_not_reported_as_failed(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE accounts AS SELECT 0 AS balance")
    standby_index = 1 - cluster.get_active_gateway_index()
    arguments = [cluster.endpoints.flight_uris[standby_index], cluster.endpoints.token]
    environment = {"PYTHONPATH": str(PACKAGE_PATH)}
    with ThreadPoolExecutor() as pool:
        # The table's lock delays the write until the standby is paused.
        with cluster.connect_writer(autocommit=False) as connection:
            execute(connection, "DELETE FROM accounts")
            job = pool.submit(run_package_script, JOB, *arguments, environment=environment)
            wait_for_statement(cluster, "balance + 100")
            cluster.pause_process(f"gateway-{standby_index}")
            connection.rollback()
        wait_until(lambda: cluster.execute("FROM accounts") == [(100,)], "the write commits")
        cluster.restart_process(f"gateway-{standby_index}")
        result = job.result()
    assert result.returncode == 0, result.stderr
    check_one_of((result.stdout, cluster.execute("FROM accounts")), ("", [(100,)]))
