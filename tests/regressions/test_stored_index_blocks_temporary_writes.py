"""A small temporary table with a key stays writable while stored tables with keys are."""

from adbc_driver_manager import Error

from tests.regressions.test_growing_index_halts_the_database import format_insert, start_with_tables

BATCH_SIZE = 20_000
# Their index takes between three quarters and all of 64 MB.
ROW_COUNT = 420_000


def test_one_row_is_inserted_beside_an_open_transaction(start_cluster):
    cluster = start_with_tables(start_cluster, "64MB", "id TEXT PRIMARY KEY")
    cluster.execute("INSERT INTO events SELECT 1")
    with cluster.connect_writer() as connection, cluster.connect_writer(False) as transaction:
        # The open update prevents the checkpoint that releases the stored index.
        transaction.execute("UPDATE events SET id = 2").close()
        connection.execute("CREATE TEMPORARY TABLE staged (id INTEGER PRIMARY KEY)").close()
        for start in range(0, ROW_COUNT, BATCH_SIZE):
            connection.execute(format_insert(start, BATCH_SIZE)).close()
            # Resets `--transaction-idle-timeout`.
            transaction.execute("SELECT 1").close()
        cluster.seal()
        connection.execute(format_insert(ROW_COUNT, 1)).close()
        transaction.execute("SELECT 1").close()
        try:
            connection.execute("INSERT INTO staged VALUES (1)").close()
        except Error as error:
            assert "indexed temporary tables" not in str(error)
            raise
