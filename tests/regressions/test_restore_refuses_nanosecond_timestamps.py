"""`table restore` accepts the only table with TIMESTAMPTZ_NS in a file of storage version 1.5."""

from tests.regressions.availability_support import create_arguments, import_database
from tests.regressions.outcome_support import check_outcome


def test_table_with_nanosecond_timestamps_is_restored(start_cluster):
    cluster = start_cluster(*create_arguments())
    import_database(
        cluster,
        "CREATE TABLE events AS SELECT '2026-01-01'::TIMESTAMPTZ_NS AS time",
        "STORAGE_VERSION 'v1.5.0'",
    )
    snapshot_id = cluster.seal()
    cluster.execute("DELETE FROM events")
    result = cluster.run_cli("table", "restore", "events", "--from", snapshot_id, check=False)
    check_outcome(result.returncode == 0, result.stderr)
    assert cluster.execute("SELECT count(*) FROM events") == [(1,)]
