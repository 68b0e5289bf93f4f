"""Flight SQL as the stock ADBC driver uses it, on the active gateway and through the standby."""

import threading
from concurrent.futures import ThreadPoolExecutor

import adbc_driver_manager
import pyarrow as pa
import pytest


@pytest.fixture(params=["active", "standby"])
def connect(request, shared_cluster):
    index = shared_cluster.get_active_gateway_index() ^ (request.param == "standby")
    return lambda autocommit=True: shared_cluster.endpoints.connect_writer(index, autocommit)


def list_ids(cluster, table_name):
    return [row[0] for row in cluster.execute(f"SELECT id FROM {table_name} ORDER BY id")]


def test_cursor_reuses_its_prepared_statement_across_transactions(
    shared_cluster, connect, table_name
):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    with connect(autocommit=False) as connection, connection.cursor() as cursor:
        for value, end_transaction in enumerate(["commit", "rollback", "commit"]):
            cursor.execute(f"INSERT INTO {table_name} VALUES (?)", [value])
            assert value not in list_ids(shared_cluster, table_name)
            getattr(connection, end_transaction)()
    assert list_ids(shared_cluster, table_name) == [0, 2]


def test_ingest_joins_the_open_transaction(shared_cluster, connect, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    with connect(autocommit=False) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest(table_name, pa.table({"id": [1]}), mode="append")
        connection.rollback()
        cursor.adbc_ingest(table_name, pa.table({"id": [2]}), mode="append")
        assert list_ids(shared_cluster, table_name) == []
        connection.commit()
    assert list_ids(shared_cluster, table_name) == [2]


def test_ingest_right_after_begin_never_autocommits(shared_cluster, table_name):
    """The driver updates its headers asynchronously, and about 1 request in 100 overtakes that."""
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")

    def ingest_and_roll_back(index):
        with (
            shared_cluster.endpoints.connect_writer(index % 2, autocommit=False) as connection,
            connection.cursor() as cursor,
        ):
            for _ in range(10):
                cursor.adbc_ingest(table_name, pa.table({"id": [index]}), mode="append")
                connection.rollback()

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(ingest_and_roll_back, range(100)))
    assert shared_cluster.execute(f"FROM {table_name}") == []


def test_executemany_binds_each_row(shared_cluster, connect, table_name):
    with connect() as connection, connection.cursor() as cursor:
        cursor.execute(f"CREATE TABLE {table_name} (id BIGINT, note VARCHAR)")
        rows = [(1, "a'; DROP TABLE x; --"), (2, None)]
        cursor.executemany(f"INSERT INTO {table_name} VALUES (?, ?)", rows)
        assert cursor.rowcount == 2
        cursor.executemany(f"INSERT INTO {table_name} VALUES (?, ?)", [])
        cursor.execute(f"SELECT * FROM {table_name} WHERE id >= ? ORDER BY id", [1])
        assert cursor.fetchall() == rows


def test_cancelled_ingest_commits_nothing(shared_cluster, connect, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    batch = pa.record_batch({"id": range(1000)})
    with connect() as connection, connection.cursor() as cursor:

        def generate_batches():
            yield batch
            yield batch
            thread = threading.Thread(target=cursor.adbc_cancel)
            thread.start()
            thread.join()

        reader = pa.RecordBatchReader.from_batches(batch.schema, generate_batches())
        try:
            expected_count = cursor.adbc_ingest(table_name, reader, mode="append")
        except adbc_driver_manager.Error:
            expected_count = 0
    assert len(list_ids(shared_cluster, table_name)) == expected_count


def test_temporary_tables_belong_to_one_connection(connect):
    with connect() as owner, connect() as other, owner.cursor() as cursor:
        cursor.adbc_ingest("staging", pa.table({"id": [7]}), temporary=True)
        assert cursor.execute("SELECT id FROM staging").fetchall() == [(7,)]
        with pytest.raises(adbc_driver_manager.Error, match="staging"), other.cursor() as cursor:
            cursor.execute("SELECT id FROM staging")


def test_large_result_arrives_whole(connect):
    with connect() as connection, connection.cursor() as cursor:
        cursor.execute("SELECT range AS id, 'b'::ENUM('a', 'b') AS kind FROM range(2000000)")
        table = cursor.fetch_arrow_table()
    assert table["id"].to_pylist() == list(range(2_000_000))
    assert table["kind"][-1].as_py() == "b"


def test_catalog_calls(shared_cluster, connect, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT PRIMARY KEY, note VARCHAR)")
    with connect() as connection:
        assert connection.adbc_get_info()["vendor_name"] == "pagelayer"
        assert "TABLE" in connection.adbc_get_table_types()
        assert connection.adbc_get_table_schema(table_name).names == ["id", "note"]
        with connection.cursor() as cursor:
            assert cursor.adbc_execute_schema(f"SELECT note FROM {table_name}").names == ["note"]
        objects = connection.adbc_get_objects(table_name_filter=table_name).read_all().to_pylist()
    (catalog,) = (entry for entry in objects if entry["catalog_name"] == "freight")
    schemas = {entry["db_schema_name"]: entry for entry in catalog["catalog_db_schemas"]}
    assert "__pagelayer" not in schemas
    (table,) = schemas["main"]["db_schema_tables"]
    assert [column["column_name"] for column in table["table_columns"]] == ["id", "note"]


def test_ingest_after_a_failover_fails_with_its_transaction(cluster):
    cluster.execute("CREATE TABLE events (id BIGINT)")
    old_gateway = cluster.get_active_gateway()
    standby_index = 1 - cluster.get_active_gateway_index()
    connection = cluster.endpoints.connect_writer(standby_index, autocommit=False)
    with connection, connection.cursor() as cursor:
        cursor.adbc_ingest("events", pa.table({"id": [1]}), mode="append")
        cluster.kill_process(old_gateway)
        assert list_ids(cluster, "events") == []
        with pytest.raises(adbc_driver_manager.Error, match="transaction"):
            cursor.adbc_ingest("events", pa.table({"id": [2]}), mode="append")
        connection.rollback()
        cursor.adbc_ingest("events", pa.table({"id": [3]}), mode="append")
        connection.commit()
    assert list_ids(cluster, "events") == [3]


def test_reused_cursor_writes_under_its_newest_idempotency_key(shared_cluster, table_name):
    option = "adbc.flight.sql.rpc.call_header.idempotency-key"
    with shared_cluster.endpoints.connect_writer() as connection, connection.cursor() as cursor:
        for key in ["first", "second", "second"]:
            cursor.adbc_statement.set_options(**{option: f"{table_name}-{key}"})
            cursor.adbc_ingest(table_name, pa.table({"id": [1]}), "create_append")
    assert shared_cluster.execute(f"SELECT count(*) FROM {table_name}") == [(2,)]
