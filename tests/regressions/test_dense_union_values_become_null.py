"""An ingest of a union with any type ids stores its values."""

import pyarrow as pa
import pytest

NESTINGS = {
    "value": lambda values: values,
    "value.member": lambda values: pa.StructArray.from_arrays([values], ["member"]),
    "value[1]": lambda values: pa.ListArray.from_arrays([0, 1, 2, 3], values),
}


@pytest.mark.parametrize("expression", NESTINGS)
@pytest.mark.parametrize("type_ids", [[0, 1], [1, 0], [5, 9]])
@pytest.mark.parametrize("is_dense", [False, True])
def test_union_is_stored(shared_cluster, table_name, is_dense, type_ids, expression):
    row_ids = pa.array([type_ids[index] for index in (0, 1, 0)], pa.int8())
    names = ["number", "text"]
    if is_dense:
        members = [pa.array([10, 30]), pa.array(["twenty"])]
        offsets = pa.array([0, 0, 1], pa.int32())
        values = pa.UnionArray.from_dense(row_ids, offsets, members, names, type_ids)
    else:
        members = [pa.array([10, 20, 30]), pa.array(["ten", "twenty", "thirty"])]
        values = pa.UnionArray.from_sparse(row_ids, members, names, type_ids)
    values.validate(full=True)
    shared_cluster.ingest(table_name, pa.table({"value": NESTINGS[expression](values)}), "create")
    rows = shared_cluster.execute(f"SELECT {expression}::VARCHAR FROM {table_name}")
    assert rows == [("10",), ("twenty",), ("30",)]
