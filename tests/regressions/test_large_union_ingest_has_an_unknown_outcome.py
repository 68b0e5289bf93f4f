"""`Writer.ingest` stores a large batch of any supported Arrow type."""

import numpy as np
import pagelayer
import pyarrow as pa
import pytest


def create_column(kind, row_count):
    numbers = np.arange(row_count)
    members, type_ids = [pa.array(numbers), pa.array(numbers / 2)], pa.array(numbers % 2, pa.int8())
    offsets = pa.array(numbers, pa.int32())
    if kind == "dense":
        return pa.UnionArray.from_dense(type_ids, offsets, members, ["a", "b"])
    if kind == "list_view":
        return pa.ListViewArray.from_arrays(offsets, type_ids.cast(pa.int32()), members[0])
    union = pa.UnionArray.from_sparse(type_ids, members, ["a", "b"])
    return pa.StructArray.from_arrays([union], ["member"]) if kind == "nested" else union


@pytest.mark.parametrize("kind", ["sparse", "dense", "list_view", "nested"])
@pytest.mark.parametrize(("row_count", "offset"), [(600_000, 0), (6_000, 0), (6_000, 1_001)])
def test_column_is_stored(shared_cluster, table_name, kind, row_count, offset):
    column = create_column(kind, row_count).slice(offset)
    endpoints = shared_cluster.endpoints
    with pagelayer.Writer(endpoints.flight_uris, endpoints.token) as writer:
        writer.ingest(table_name, pa.table({"value": column}), "create")
        assert writer.query(f"FROM {table_name}")["value"].to_pylist() == column.to_pylist()
