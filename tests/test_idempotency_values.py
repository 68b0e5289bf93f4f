"""An idempotency key covers the values of its write, whatever their encoding."""

import json

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.test_http import send

KEY_OPTION = "adbc.flight.sql.rpc.call_header.idempotency-key"
COLUMNS = {
    "id": [1, None, 3, 4],
    "note": ["ab", "c", None, "c"],
    "tags": [["a"], None, [], ["b", None]],
    "point": [{"x": 0.5}, None, {"x": None}, {"x": 2.0}],
    "is_late": [True, False, None, True],
}
ROWS = pa.table(COLUMNS)
OTHER_VALUES = [
    ("id", [1, None, 3, 5]),
    ("id", [None, 1, 3, 4]),
    ("id", [3, None, 1, 4]),
    ("note", ["a", "bc", None, "c"]),
    ("note", ["ab", "c", "", "c"]),
    ("tags", [["a", "b"], None, [], [None]]),
    ("tags", [["a"], [], None, ["b", None]]),
    ("point", [{"x": 0.5}, {"x": None}, None, {"x": 2.0}]),
    ("is_late", [True, True, None, False]),
]


def create_encodings():
    note = ROWS["note"].combine_chunks()
    hidden_value = pa.Array.from_buffers(
        pa.int64(), 4, [ROWS["id"].chunk(0).buffers()[0], pa.array([1, 99, 3, 4]).buffers()[1]]
    )
    for changes in [
        {"note": note.dictionary_encode()},
        {"note": note.cast(pa.string_view())},
        {"note": note.cast(pa.large_string())},
        {"note": pa.RunEndEncodedArray.from_arrays([1, 2, 3, 4], note)},
        {"tags": pa.array(COLUMNS["tags"], pa.large_list(pa.large_string()))},
        {"tags": pa.array(COLUMNS["tags"], pa.list_view(pa.string()))},
        {"id": hidden_value},
    ]:
        yield pa.table(COLUMNS | changes)
    for row_count in [1, 3]:
        yield pa.Table.from_batches(ROWS.to_batches(row_count))


@pytest.mark.parametrize("interface", ["ingest", "parameters", "deferred", "open"])
def test_a_key_is_refused_for_other_values(shared_cluster, table_name, interface):
    shared_cluster.ingest(table_name, ROWS, mode="create")

    def write_rows(rows):
        is_transaction = interface in ["deferred", "open"]
        with shared_cluster.connect_writer() as connection, connection.cursor() as cursor:
            if is_transaction:
                connection.adbc_connection.set_autocommit(False)
            else:
                cursor.adbc_statement.set_options(**{KEY_OPTION: table_name})
            if interface in ["ingest", "deferred"]:
                cursor.adbc_ingest(table_name, rows, mode="append")
            else:
                cursor.executemany(f"INSERT INTO {table_name} VALUES (?, ?, ?, ?, ?)", rows)
            if is_transaction:
                connection.adbc_connection.set_options(**{KEY_OPTION: table_name})
                connection.adbc_connection.commit()

    for rows in [ROWS, *create_encodings()]:
        write_rows(rows)
    for name, values in OTHER_VALUES:
        with pytest.raises(Error, match="was used for a different request"):
            write_rows(pa.table(COLUMNS | {name: values}))
    assert shared_cluster.execute(f"SELECT count(*) FROM {table_name}") == [(8,)]


def test_a_key_covers_the_values_of_an_http_request(shared_cluster, table_name):
    def load_row(value):
        headers = {"idempotency-key": f"{table_name} load"}
        body = f"id,price,day,is_late,note\n{value},1.5,2027-01-08,true,\n"
        return send(shared_cluster, "/v1/load", body, headers, table=table_name)[0]

    def insert_row(value):
        headers = {"idempotency-key": f"{table_name} sql", "content-type": "application/json"}
        body = {"sql": f"INSERT INTO {table_name} (id) VALUES (?)", "parameters": [value]}
        return send(shared_cluster, "/v1/sql", json.dumps(body), headers)[0]

    assert [load_row(value) for value in [1, 1, 2]] == [200, 200, 400]
    assert [insert_row(value) for value in [3, 3, 4]] == [200, 200, 400]
    assert shared_cluster.execute(f"SELECT id FROM {table_name}") == [(1,), (3,)]
