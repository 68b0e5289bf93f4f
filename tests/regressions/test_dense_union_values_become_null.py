"""An ingest of a dense union with any type ids stores its values, or is refused."""

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="type ids are taken for member indexes"
)
def test_union_with_exchanged_type_ids_is_stored_or_refused(shared_cluster, table_name):
    values = pa.UnionArray.from_dense(
        pa.array([1, 0, 1], pa.int8()),
        pa.array([0, 0, 1], pa.int32()),
        [pa.array([10, 30]), pa.array(["twenty"])],
        ["number", "text"],
        [1, 0],
    )
    values.validate(full=True)
    try:
        shared_cluster.ingest(table_name, pa.table({"value": values}), "create")
    except Error:
        check_one_of(
            shared_cluster.execute(f"FROM duckdb_tables() WHERE table_name = '{table_name}'"), []
        )
    else:
        rows = shared_cluster.execute(f"SELECT value::VARCHAR FROM {table_name}")
        check_one_of(rows, [("10",), ("twenty",), ("30",)])
