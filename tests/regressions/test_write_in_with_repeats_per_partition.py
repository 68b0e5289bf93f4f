"""A write inside WITH runs once, or is refused, if the main statement's table is partitioned."""

import pytest
from adbc_driver_manager import Error

DRAIN = "WITH done AS (DELETE FROM queue RETURNING *)"
REFUSED_STATEMENTS = [
    f"{DRAIN} UPDATE events SET id = -1 FROM done WHERE events.id = done.id",
    f"{DRAIN} DELETE FROM events WHERE id IN (FROM done)",
    f"{DRAIN} MERGE INTO events USING done USING (id) WHEN MATCHED THEN DELETE",
    "WITH noted AS MATERIALIZED (INSERT INTO queue VALUES (9)) DELETE FROM events WHERE id < 0",
    "WITH a AS (SELECT 1), b AS (UPDATE queue SET id = id + 1) UPDATE events SET id = id",
]


def test_nested_write_is_not_repeated(cluster):
    cluster.execute("CREATE TABLE events (id BIGINT); CREATE TABLE queue AS FROM range(6) t(id)")
    cluster.run_cli("table", "partition", "events", "--max-rows", 2)
    for start in [0, 2, 4]:
        cluster.execute(f"INSERT INTO events VALUES ({start}), ({start + 1})")
        cluster.seal()
    state_sql = "SELECT (SELECT sum(id) FROM events), (SELECT sum(id) FROM queue)"
    for sql in REFUSED_STATEMENTS:
        with pytest.raises(Error, match=r"table events is partitioned.*WITH clause"):
            cluster.execute(sql)
    assert cluster.execute(state_sql) == [(15, 15)]
    cluster.execute(f"{DRAIN} INSERT INTO events FROM done")
    assert cluster.execute(state_sql) == [(30, None)]
