"""A replay keeps an update from NULL to a string that follows ADD COLUMN or DROP COLUMN."""

import pytest

from tests.regressions.replay_support import assert_rows_survive_replays, create_arguments

ADD = "ALTER TABLE shipments ADD COLUMN weight DOUBLE"
DROP = "ALTER TABLE shipments DROP COLUMN unused"
INSERT = "INSERT INTO shipments (id, carrier) VALUES (1000, 'carrier 0')"
UPDATE = "UPDATE shipments SET carrier = 'assigned' WHERE carrier IS NULL"
PARTITION = "partition"
CASES = {
    "add": ("v2.0.0", "", [ADD, INSERT, UPDATE]),
    "drop": ("v1.5.0", "", [DROP, INSERT, UPDATE]),
    "keyed_script": ("v2.0.0", "PRIMARY KEY", [f"{ADD}; {INSERT}", UPDATE]),
    "partitioned": ("v2.0.0", PARTITION, [ADD, INSERT, UPDATE]),
}


@pytest.mark.parametrize("case", CASES)
def test_update_from_null_survives_replays(start_cluster, case):
    storage_version, layout, statements = CASES[case]
    cluster = start_cluster(*create_arguments(storage_version))
    key = "" if layout == PARTITION else layout
    cluster.execute(
        f"CREATE TABLE shipments (id BIGINT {key}, carrier VARCHAR, unused INTEGER)",
        "INSERT INTO shipments"
        " SELECT id, if(id % 2 = 0, 'carrier ' || id % 5, NULL), 0 FROM range(1000) t(id)",
    )
    if layout == PARTITION:
        cluster.run_cli("table", "partition", "shipments")
    cluster.seal()
    cluster.execute(*statements)
    query = "SELECT count(*) FROM shipments WHERE carrier = 'assigned'"
    assert_rows_survive_replays(cluster, query, [(500,)])
