"""A call of `connect` that has stored rows does not report that it had no effect."""

import pagelayer
import pytest

from tests.clients.support import connect
from tests.regressions.outcome_support import check_outcome

CALLS = {
    "executemany": lambda connection: connection.executemany(
        "INSERT INTO scans VALUES (?)", [[index] for index in range(20)]
    ),
    "script": lambda connection: connection.execute(
        "INSERT INTO scans FROM range(10); INSERT INTO scans FROM range(10, 20)"
    ),
}


@pytest.mark.parametrize("form", CALLS)
def test_error_accounts_for_the_stored_rows(cluster, form):
    cluster.execute("CREATE SCHEMA raw; CREATE TABLE raw.scans (id INT)")
    with connect(cluster).execute("USE raw") as connection:
        cluster.arm_crash_point(
            cluster.get_active_gateway(), "commit.before_acknowledgment", "kill"
        )
        with pytest.raises(pagelayer.SessionLostError) as failure:
            CALLS[form](connection)
    [(row_count,)] = cluster.execute("SELECT count(*) FROM raw.scans")
    check_outcome(row_count == 0 or failure.value.is_outcome_unknown, (row_count, failure.value))
