"""A lost session is refused, however many later sessions were never closed."""

import duckdb
import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from harness import wait_until
from harness.endpoints import connect_flight
from tests.regressions.guard_support import (
    EMBEDDED_CONFIG,
    execute,
)
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    check_one_of,
)
from tests.test_sessions import RawClient, StaleDriver

RECORD_COUNT = 262_144
SESSION_HASH_PREFIX = int.from_bytes(b"\nsession")


def add_later_session_records(path):
    """The records stand for sessions of a day later, which would take many minutes to open."""
    with duckdb.connect(path, config=EMBEDDED_CONFIG) as connection:
        connection.execute(f"""INSERT INTO __pagelayer.idempotency_keys_v1 BY NAME
            SELECT {SESSION_HASH_PREFIX} AS hash_high, range AS hash_low, 0 AS fingerprint,
                0 AS row_count, 86400 AS clock_seconds, 1 AS commit_sequence
            FROM range({RECORD_COUNT})""")


def test_session_that_lost_its_header_update_writes_to_no_other_table(start_cluster, tmp_path):
    source, cluster = start_cluster(**SERVERS_ONLY), start_cluster(**SERVERS_ONLY)
    source.execute("CREATE TABLE events (id BIGINT)")
    suffix, path = ";transaction=none;session=0", tmp_path / "records.duckdb"
    client = RawClient(source.endpoints.flight_uris[0], source.endpoints.token, suffix)
    client.execute("CREATE TEMPORARY TABLE events (id BIGINT)")
    source.run_cli("export", source.seal(), path)
    add_later_session_records(path)
    # This cluster's gateway knows the session only by its record, as after a failover.
    cluster.run_cli("import", path, "--state-dir", tmp_path)
    cluster.seal()
    metric = ("pagelayer_gateway_idempotency_keys", cluster.get_active_gateway())
    wait_until(lambda: cluster.sum_metric(*metric) == 0, "the session's idempotency key expires")
    driver = StaleDriver(cluster.endpoints.flight_uris[0], cluster.endpoints.token, session_id=0)
    try:
        driver.append_rows("events")
    except pa.ArrowException as error:
        assert "session has lost" in str(error)
    check_one_of(cluster.execute("FROM events"), [])


def test_session_with_a_current_header_needs_no_record(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id BIGINT)")
    metric = ("pagelayer_gateway_session_keys", cluster.get_active_gateway())

    def count_records():
        cluster.seal()
        return cluster.sum_metric(*metric)

    suffix = ";transaction=none;session=0"
    client = RawClient(cluster.endpoints.flight_uris[0], cluster.endpoints.token, suffix)
    client.execute("CREATE TEMPORARY TABLE events (id BIGINT)")
    uri = cluster.endpoints.flight_uris[1 - cluster.get_active_gateway_index()]
    with connect_flight(uri, cluster.endpoints.token, autocommit=False) as connection:
        for _ in range(3):
            execute(connection, "CREATE OR REPLACE TEMPORARY TABLE events (id BIGINT)")
            connection.commit()
        wait_until(lambda: count_records() == 1, "only the raw client has a record")
        cluster.kill_process(cluster.get_active_gateway())
        cluster.seal()
        with pytest.raises(Error, match="session has lost"):
            execute(connection, "INSERT INTO events VALUES (1)")
    assert cluster.execute("FROM events") == []
