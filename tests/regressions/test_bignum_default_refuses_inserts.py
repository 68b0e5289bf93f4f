"""A table accepts rows whatever the size of its columns' defaults."""

import pytest

from tests.regressions.guard_support import fail_over
from tests.regressions.outcome_support import check_one_of, create_schema, try_sql

LARGE_VALUE = 10**44


@pytest.mark.parametrize("default", [LARGE_VALUE, f"'{LARGE_VALUE}'", 1])
def test_insert_succeeds(shared_cluster, default):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"CREATE TABLE {schema}.caps (id INTEGER, cap BIGNUM DEFAULT {default})"
        )
        reply = try_sql(shared_cluster, f"INSERT INTO {schema}.caps (id) SELECT 1")
        check_one_of(reply.get("error"), None)


def test_writes_with_a_sequence_and_a_trigger_survive_a_failover(start_cluster):
    cluster = start_cluster(mounts=0, seal_interval="1h")
    cluster.execute(
        "CREATE SEQUENCE ids; CREATE TABLE audit (id INTEGER)",
        f"""CREATE TABLE caps (id INTEGER DEFAULT nextval('ids'), amount INTEGER,
            cap BIGNUM DEFAULT {LARGE_VALUE})""",
        "INSERT INTO caps (amount) SELECT 1",
        "UPDATE caps SET amount = 2",
        "CREATE TRIGGER audits AFTER INSERT ON caps FOR EACH STATEMENT INSERT INTO audit SELECT 7",
        "INSERT INTO caps (amount) SELECT 3",
    )
    fail_over(cluster)
    cluster.execute("INSERT INTO caps (amount) SELECT 4")
    rows = cluster.execute("SELECT amount, cap::VARCHAR FROM caps ORDER BY id")
    assert rows == [(amount, str(LARGE_VALUE)) for amount in [2, 3, 4]]
    assert cluster.execute("SELECT count(DISTINCT id) FROM caps") == [(3,)]
    assert cluster.execute("FROM audit") == [(7,), (7,)]
