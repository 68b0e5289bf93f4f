"""After a failover, an update that is open or rolled back changes no acknowledged value."""

import adbc_driver_manager
import pytest

from tests.regressions.replay_support import STORAGE_VERSIONS, create_arguments, fail_over, run

QUERY = "SELECT zone, is_open, size.x, count(*) FROM shipments GROUP BY ALL"
UPDATE = "UPDATE shipments SET zone = 8, is_open = false, size = {'x': 1}"


@pytest.mark.parametrize("storage_version", STORAGE_VERSIONS)
def test_backfilled_values_survive_a_rollback(start_cluster, storage_version):
    cluster = start_cluster(*create_arguments(storage_version))
    cluster.execute(
        "CREATE TABLE shipments"
        " (id BIGINT PRIMARY KEY, zone INTEGER, is_open BOOLEAN, size STRUCT(x DOUBLE))",
        "INSERT INTO shipments SELECT range, if(range % 10 > 0, 7, NULL) AS zone, zone = 7,"
        " {'x': zone / 2} FROM range(1000)",
    )
    cluster.seal()
    cluster.execute(
        "UPDATE shipments SET zone = 7, is_open = true, size = {'x': 3.5} WHERE zone IS NULL"
    )
    fail_over(cluster)
    expected = [(7, True, 3.5, 1000)]
    with cluster.connect_writer(autocommit=False) as connection:
        run(connection, UPDATE)
        assert cluster.execute(QUERY) == expected
        connection.rollback()
    with pytest.raises(adbc_driver_manager.Error, match="Duplicate key"):
        cluster.execute(f"{UPDATE}; INSERT INTO shipments (id) VALUES (1)")
    assert cluster.execute(QUERY) == expected
    cluster.seal()
    assert cluster.query(QUERY) == expected
