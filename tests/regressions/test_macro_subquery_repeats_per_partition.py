"""A volatile subquery in a macro has one value for all partitions of a table."""

import pytest

from tests.regressions.availability_support import create_arguments, create_gateway_client

SETUP = """CREATE SEQUENCE batches; CREATE TABLE events (id INTEGER, batch BIGINT);
    CREATE MACRO get_next_batch() AS (SELECT nextval('batches'));
    CREATE MACRO get_nested_batch() AS get_next_batch() + 0"""


@pytest.mark.parametrize(
    ("write", "expected_rows"),
    [
        ("UPDATE events SET batch = (SELECT nextval('batches'))", [(1, 10, 30)]),
        ("UPDATE events SET batch = get_next_batch()", [(1, 10, 30)]),
        ("UPDATE events SET batch = 1 WHERE id = get_nested_batch()", [(0, 9, 27), (1, 1, 3)]),
        ("DELETE FROM events WHERE id = get_next_batch()", [(0, 9, 27)]),
    ],
)
def test_all_rows_get_one_value(start_cluster, write, expected_rows):
    client = create_gateway_client(start_cluster(*create_arguments()))
    client.execute(SETUP)
    for _ in range(3):
        client.execute("INSERT INTO events SELECT range, 0 FROM range(10)")
        client.execute("ALTER TABLE events SET (partition_max_rows = 10)")
    client.execute(write)
    query = "SELECT batch, count(DISTINCT id), count(*) FROM events GROUP BY batch ORDER BY batch"
    assert client.execute(query).rows == expected_rows
