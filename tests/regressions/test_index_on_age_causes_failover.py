"""An index whose key DuckDB cannot compute in a commit does not end the term at a DELETE."""

import pytest

from tests.regressions.availability_support import (
    create_arguments,
    create_gateway_client,
    import_database,
)
from tests.regressions.failover_support import send_without_failover

SETUP = """CREATE TABLE orders (id INTEGER, placed_at TIMESTAMP, note VARCHAR);
INSERT INTO orders VALUES (1, '2020-01-01', 'a')"""


@pytest.mark.parametrize(
    "key",
    [
        "epoch(age(placed_at))",
        "levenshtein(note, 'b')",
        "editdist3(note, 'b')",
        "damerau_levenshtein(note, 'b')",
    ],
)
def test_session_survives_the_delete(start_cluster, key):
    statements = [
        f"CREATE INDEX refused ON orders ({key})",
        "CREATE INDEX accepted ON orders (epoch(age(placed_at, TIMESTAMP '2019-01-01')))",
        "DELETE FROM orders WHERE id = 1",
    ]
    refusal, *replies = send_without_failover(start_cluster, SETUP, statements)
    assert "cannot compute it in a commit" in refusal.error
    assert [reply.error for reply in replies] == [None, None]


def test_imported_index_is_dropped(start_cluster):
    cluster = start_cluster(*create_arguments())
    sql = f"{SETUP}; CREATE INDEX by_age ON orders (epoch(age(placed_at)))"
    import_database(cluster, sql, "STORAGE_VERSION 'v2.0.0'")
    client = create_gateway_client(cluster)
    client.execute("DELETE FROM orders WHERE id = 1")
    assert client.execute("FROM duckdb_indexes()").rows == []
