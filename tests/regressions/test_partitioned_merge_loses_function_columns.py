"""A MERGE into a partitioned table binds every column of a table function."""

import pytest

from tests.regressions.availability_support import create_arguments
from tests.regressions.partition_write_support import check_write_matches_plain_table


@pytest.mark.parametrize(
    "source",
    [
        "range(1, 3) AS source ON shipments.id = source.range",
        "unnest([1, 2]) AS source ON shipments.id = source.unnest",
        "json_each('[1, 2]') AS source ON shipments.id = json_array_length(source.json)",
    ],
)
def test_table_function_as_source(start_cluster, source):
    sql = f"MERGE INTO shipments USING {source} WHEN MATCHED THEN UPDATE SET note = 'new'"
    check_write_matches_plain_table(start_cluster(*create_arguments()), sql)
