"""A MERGE into a partitioned table evaluates the arguments of its source function once."""

import pytest

from tests.regressions.availability_support import create_arguments
from tests.regressions.outcome_support import check_one_of, try_sql

SETUP = """CREATE SEQUENCE ids;
    CREATE TABLE shipments AS SELECT range AS id, 'old' AS note FROM range(50)"""
MERGE = """MERGE INTO shipments USING unnest([nextval('ids')]) AS source(id) USING (id)
    WHEN MATCHED THEN UPDATE SET note = 'new' WHEN NOT MATCHED THEN INSERT VALUES (id, 'new')"""


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_matching_row_is_not_inserted_again(start_cluster, is_partitioned):
    """Each value of the sequence matches a row. A refusal is accepted for a partitioned table."""
    cluster = start_cluster(*create_arguments())
    cluster.execute(SETUP)
    if is_partitioned:
        cluster.execute("ALTER TABLE shipments SET (partition_max_rows = 50)")
    cluster.execute("INSERT INTO shipments SELECT range, 'old' FROM range(50, 100)")
    error = try_sql(cluster, MERGE).get("error")
    assert error is None or (is_partitioned and "volatile" in error), error
    counts = cluster.execute("SELECT count(*), count(*) FILTER (note = 'new') FROM shipments")
    check_one_of(counts, [(100, int(error is None))])
