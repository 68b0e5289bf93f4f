"""With autocommit off, every failed statement or ingest fails the transaction."""

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

ROWS = pa.table({"id": [2]})
# The commit follows an abandoned upload at once, and must never overtake it.
REPETITION_COUNT = 10


def create_failing_reader(batch_count):
    def read_batches():
        yield from ROWS.to_batches() * batch_count
        raise OSError("the source file is truncated")

    return pa.RecordBatchReader.from_batches(ROWS.schema, read_batches())


SOURCES = {
    "source_fails_at_once": lambda: create_failing_reader(0),
    "source_fails_later": lambda: create_failing_reader(1),
    "invalid_timestamp": lambda: pa.table({"day": pa.array([2**62], pa.timestamp("s"))}),
}
STATEMENTS = {
    "binder_error": "INSERT INTO {} FROM missing_table",
    "syntax_error": "INSERT {}",
    "denied": "COPY {} TO 'rates.csv'",
    "nested_begin": "BEGIN; DELETE FROM {}; COMMIT",
}


@pytest.mark.parametrize("failure", [*SOURCES, *STATEMENTS])
def test_commit_after_a_failed_request_stores_nothing(shared_cluster, table_name, failure):
    cluster = shared_cluster
    cluster.execute(f"CREATE TABLE {table_name} AS SELECT 1 AS id, NULL::TIMESTAMP AS day")
    # The standby forwards the requests.
    for index in range(REPETITION_COUNT):
        with (
            cluster.endpoints.connect_writer(index % 2, False) as connection,
            connection.cursor() as cursor,
        ):
            cursor.execute(f"DELETE FROM {table_name}")
            with pytest.raises(Error):
                if failure in SOURCES:
                    cursor.adbc_ingest(table_name, SOURCES[failure](), mode="append")
                else:
                    cursor.execute(STATEMENTS[failure].format(table_name))
            with pytest.raises(Error, match="the transaction has failed"):
                connection.commit()
        assert cluster.execute(f"SELECT id FROM {table_name}") == [(1,)]


def test_connection_works_after_the_rollback_of_an_abandoned_upload(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    with shared_cluster.connect_writer(False) as connection, connection.cursor() as cursor:
        for batch_count in [0, 1] * REPETITION_COUNT:
            with pytest.raises(Error):
                cursor.adbc_ingest(table_name, create_failing_reader(batch_count), mode="append")
            connection.rollback()
            cursor.adbc_ingest(table_name, ROWS, mode="append")
            connection.commit()
    assert len(shared_cluster.execute(f"FROM {table_name}")) == 2 * REPETITION_COUNT
