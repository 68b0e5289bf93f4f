"""`Writer.ingest` refuses a dict's column of Python objects that Arrow would change."""

import collections
import datetime

import numpy as np
import pandas as pd
import pytest

from tests.regressions.python_package_support import create_writer

TIME = datetime.datetime(2024, 1, 1, 5)
with_each_container = pytest.mark.parametrize(
    "create_column", [pd.Series, np.array, iter, collections.deque]
)


@with_each_container
@pytest.mark.parametrize(
    "values",
    [[TIME.date(), TIME], [TIME, TIME.replace(tzinfo=datetime.timezone.max)]],
    ids=["date", "zone"],
)
def test_mixed_values_are_refused(shared_cluster, table_name, create_column, values):
    with create_writer(shared_cluster) as writer, pytest.raises(ValueError, match="would store"):
        writer.ingest(table_name, {"v": create_column(values)}, "create")


@with_each_container
def test_values_of_one_type_are_stored(shared_cluster, table_name, create_column):
    with create_writer(shared_cluster) as writer:
        writer.ingest(table_name, {"v": create_column([TIME, None])}, "create")
    assert shared_cluster.execute(f"SELECT hour(v) FROM {table_name}") == [(5,), (None,)]
