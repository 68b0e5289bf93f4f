"""`nextval` around an UPDATE whose undo data is evicted causes no crash and no wrong value."""

import pytest

from tests.regressions.guard_support import (
    fail_over,
)
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    check_outcome,
    try_sql,
)

SCRIPT = """
UPDATE rates SET price = price + 1 WHERE id < 10000;
INSERT INTO audit SELECT nextval('audit_ids');
UPDATE rates SET price = price + 1 WHERE id >= 10000;
INSERT INTO audit SELECT nextval('audit_ids') FROM range(1000)"""


def test_script_keeps_its_rows_and_its_sequence_in_a_failover(start_cluster):
    limits = ["--gateway-arg=--engine-memory-limit=64MiB", "--gateway-arg=--engine-threads=2"]
    cluster = start_cluster(*limits, **SERVERS_ONLY)
    cluster.execute("CREATE SEQUENCE audit_ids", "CREATE TABLE audit (id BIGINT)")
    for _ in range(3):
        cluster.execute(
            "CREATE OR REPLACE TABLE rates AS SELECT id, id AS price FROM range(4000000) t(id)"
        )
        cluster.seal()
        reply = try_sql(cluster, SCRIPT)
        if "error" in reply:
            is_crash = reply["reason"] in ("interrupted", "gateway_lost", "unavailable")
            check_outcome(not is_crash and reply["outcome"] == "not_applied", reply)
            continue
        active_name = cluster.get_active_gateway()
        fail_over(cluster)
        cluster.restart_process(active_name)
        state = cluster.execute("""SELECT (SELECT count(*) FROM rates WHERE price <> id + 1),
            nextval('audit_ids') > (SELECT max(id) FROM audit)""")
        check_one_of(state, [(0, True)])


def start_with_rates(start_cluster):
    limits = ["--gateway-arg=--engine-memory-limit=64MiB", "--gateway-arg=--engine-threads=2"]
    cluster = start_cluster(*limits, **SERVERS_ONLY)
    cluster.execute(
        "CREATE SEQUENCE audit_ids; CREATE TABLE audit (id BIGINT)",
        "CREATE TABLE rates AS SELECT id, id AS price FROM range(4000000) t(id)",
    )
    cluster.seal()
    return cluster


def test_sequence_that_is_used_first_or_only_afterwards_is_not_refused(start_cluster):
    cluster = start_with_rates(start_cluster)
    cluster.execute(f"SELECT nextval('audit_ids'); {SCRIPT}")
    cluster.seal()
    cluster.execute(
        "UPDATE rates SET price = price + 1; INSERT INTO audit SELECT nextval('audit_ids')"
    )
    fail_over(cluster)
    assert cluster.execute("SELECT count(*) FROM rates WHERE price <> id + 2") == [(0,)]
    assert cluster.execute("SELECT nextval('audit_ids') > (SELECT max(id) FROM audit)") == [(True,)]


@pytest.mark.xfail(
    strict=False, raises=WrongOutcomeError, reason="DuckDB writes to an evicted undo entry"
)
def test_one_update_that_calls_the_sequence_crashes_nothing(start_cluster):
    cluster = start_with_rates(start_cluster)
    reply = try_sql(
        cluster,
        """UPDATE rates SET price = price + 1 WHERE id < 10000;
        UPDATE rates SET price = nextval('audit_ids')""",
    )
    check_outcome(reply.get("reason") in (None, "invalid"), reply)
