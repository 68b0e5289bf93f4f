"""A DELETE whose index changes do not fit in memory fails alone."""

import pytest

from tests.regressions.recover_support import call_gateway
from tests.regressions.test_growing_index_halts_the_database import start_with_tables

BATCH_SIZE = 100_000


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the commit loads the index, and invalidates DuckDB"
)
def test_scattered_delete_ends_no_term(start_cluster):
    cluster = start_with_tables(start_cluster, "64MB", "id TEXT PRIMARY KEY")
    # Ascending keys load few pages, so the index grows to several times the limit.
    for start in range(0, 25 * BATCH_SIZE, BATCH_SIZE):
        cluster.execute(
            f"""INSERT INTO parcels SELECT lpad(range::TEXT, 9, '0') || sha256(range::TEXT)
            FROM range({start}, {start + BATCH_SIZE})"""
        )
        cluster.seal()
    _, _, reply = call_gateway(cluster, "/v1/sql", "DELETE FROM parcels WHERE hash(id) % 100 = 0")
    assert reply.get("reason") in (None, "resource_exhausted")
