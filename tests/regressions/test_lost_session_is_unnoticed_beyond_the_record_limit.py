"""A lost session is refused, however many later sessions were never closed."""

import duckdb
import pyarrow as pa
import pytest

from harness import wait_until
from tests.regressions.guard_support import (
    EMBEDDED_CONFIG,
)
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)
from tests.test_sessions import RawClient, StaleDriver

RECORD_LIMIT = 262_144
SESSION_HASH_PREFIX = int.from_bytes(b"\nsession")


def add_later_session_records(path):
    """The records stand for sessions of a day later, which would take many minutes to open."""
    with duckdb.connect(path, config=EMBEDDED_CONFIG) as connection:
        connection.execute(f"""INSERT INTO __pagelayer.idempotency_keys_v1 BY NAME
            SELECT {SESSION_HASH_PREFIX} AS hash_high, range AS hash_low, 0 AS fingerprint,
                0 AS row_count, 86400 AS clock_seconds, 1 AS commit_sequence
            FROM range({RECORD_LIMIT})""")


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="the oldest record is dropped")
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
