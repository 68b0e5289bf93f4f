"""`table restore` refuses only the keys of the writes that it has discarded."""

import pytest

from tests.regressions.guard_support import fail_over
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    check_one_of,
    check_outcome,
    try_sql,
)
from tests.regressions.recover_support import call_gateway


def test_rows_of_a_renamed_table_are_not_reported_as_not_applied(start_cluster):
    def load_rows():
        path = "/v1/load?table=orders&format=csv"
        return call_gateway(cluster, path, "id\n7\n", {"idempotency-key": "batch-1"})[2]

    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE orders (id INTEGER)")
    snapshot_id = cluster.seal()
    assert "error" not in load_rows()
    cluster.execute("ALTER TABLE orders RENAME TO kept")
    cluster.run_cli("table", "restore", "orders", "--from", snapshot_id)
    reply = load_rows()
    rows = cluster.execute("FROM orders UNION ALL FROM kept")
    check_outcome(rows == [(7,)] and reply.get("outcome") != "not_applied", (rows, reply))


@pytest.mark.parametrize(
    ("restored_table", "sql"),
    [
        ("a.orders", "INSERT INTO b.orders SELECT 7"),
        (
            "unrelated",
            "INSERT INTO scratch SELECT 7; INSERT INTO b.orders FROM scratch; DROP TABLE scratch",
        ),
    ],
    ids=["other_schema", "script_with_drop"],
)
def test_write_to_another_table_stays_a_duplicate(start_cluster, restored_table, sql):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE SCHEMA a; CREATE SCHEMA b")
    for name in [restored_table, "b.orders", "scratch"]:
        cluster.execute(f"CREATE TABLE {name} (id INTEGER)")
    snapshot_id = cluster.seal()
    assert "error" not in try_sql(cluster, sql, key="batch-1")
    cluster.run_cli("table", "restore", restored_table, "--from", snapshot_id)
    reply = try_sql(cluster, sql, key="batch-1")
    check_one_of((reply.get("error"), cluster.execute("FROM b.orders")), (None, [(7,)]))


def test_only_the_writes_to_the_restored_schema_are_refused(start_cluster):
    def load_rows(schema):
        path, headers = f"/v1/load?table={schema}.orders&format=csv", {"idempotency-key": schema}
        return call_gateway(cluster, path, "id\n7\n", headers)[2]

    cluster = start_cluster(**SERVERS_ONLY)
    for schema in "ab":
        cluster.execute(f"CREATE SCHEMA {schema}", f"CREATE TABLE {schema}.orders (id INTEGER)")
    snapshot_id = cluster.seal()
    scripts = [
        "INSERT INTO a.orders SELECT 8",
        "CREATE TABLE scratch AS SELECT 9; INSERT INTO a.orders FROM scratch; DROP TABLE scratch",
    ]
    for reply in [*map(load_rows, "ab"), *(try_sql(cluster, sql, key=sql) for sql in scripts)]:
        assert "error" not in reply
    cluster.run_cli("table", "restore", "a.orders", "--from", snapshot_id)
    for is_after_failover in [False, True]:
        if is_after_failover:
            fail_over(cluster)
            cluster.seal()
        assert load_rows("b")["is_duplicate"]
        for reply in [load_rows("a"), *(try_sql(cluster, sql, key=sql) for sql in scripts)]:
            assert "table restore" in reply["error"]
