"""After one ingest has crashed the engine, an ingest of other rows into its table is stored."""

import contextlib

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from harness.crashing_statement import import_crashing_value
from tests.regressions.availability_support import (
    check_condition,
    count_failovers,
    create_arguments,
    create_gateway_client,
)
from tests.regressions.search_path_support import KEY_OPTION

# Only a negative `id` crashes the engine.
TRIGGER = """CREATE TRIGGER expire AFTER INSERT ON events REFERENCING NEW TABLE AS inserted
    FOR EACH STATEMENT DELETE FROM pings WHERE CASE WHEN (SELECT min(id) FROM inserted) < 0
        THEN seen_at < now() - INTERVAL 30 DAY ELSE false END"""


@pytest.mark.parametrize("has_key", [True, False])
def test_ingest_of_other_rows_is_stored(start_cluster, has_key):
    cluster = start_cluster(*create_arguments())
    import_crashing_value(cluster)
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE events (id BIGINT)")
    client.execute(TRIGGER)

    def ingest_row(row_id):
        with cluster.connect_writer() as connection, connection.cursor() as cursor:
            if has_key:
                cursor.adbc_statement.set_options(**{KEY_OPTION: f"row {row_id}"})
            cursor.adbc_ingest("events", pa.table({"id": [row_id]}), mode="append")

    def ingest_crashing_row(_):
        with contextlib.suppress(Error):
            ingest_row(-1)

    # It ends with the first attempt that the quarantine refuses.
    for _ in range(6):
        if count_failovers(client, ingest_crashing_row, 1, 0) == 0:
            break
    try:
        ingest_row(1)
    except Error as error:
        check_condition(False, str(error))
    assert client.execute("FROM events").rows == [(1,)]
