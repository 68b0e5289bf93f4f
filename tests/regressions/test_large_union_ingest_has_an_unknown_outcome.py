"""`Writer.ingest` stores a large batch of any supported Arrow type."""

import numpy as np
import pagelayer
import pyarrow as pa
import pytest

XFAIL = pytest.mark.xfail(
    strict=True,
    raises=pagelayer.OutcomeUnknownError,
    reason="the driver cannot write a slice of a union",
)


@pytest.mark.parametrize("row_count", [pytest.param(600_000, marks=XFAIL), 6_000])
def test_union_column_is_stored(shared_cluster, table_name, row_count):
    numbers = np.arange(row_count)
    members = [pa.array(numbers), pa.array(numbers / 2)]
    column = pa.UnionArray.from_sparse(pa.array(numbers % 2, pa.int8()), members, ["a", "b"])
    endpoints = shared_cluster.endpoints
    with pagelayer.Writer(endpoints.flight_uris, endpoints.token) as writer:
        writer.ingest(table_name, pa.table({"value": column}), "create")
        assert writer.query(f"FROM {table_name}")["value"].to_pylist() == column.to_pylist()
