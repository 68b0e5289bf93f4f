"""`Writer.ingest` refuses a dictionary of lists whose values Arrow would change."""

import datetime

import pytest

from tests.regressions.python_package_support import create_writer

DAY = datetime.date(2027, 1, 8)


@pytest.mark.parametrize(
    "values",
    [
        [DAY, datetime.datetime(2027, 1, 8, 10, 30)],
        [[DAY, datetime.datetime(2027, 1, 8, 10, 30)]],
        [datetime.time(10, 30, tzinfo=datetime.timezone(datetime.timedelta(hours=2)))],
    ],
)
def test_changed_value_is_refused(shared_cluster, values):
    with create_writer(shared_cluster) as writer, pytest.raises(ValueError, match="would store"):
        writer.ingest("dictionary_rows", {"v": values}, "replace")


def test_exact_values_are_stored(shared_cluster, table_name):
    columns = {"day": [DAY, None], "weight": [1, 2.5], "stops": [[{"id": 1}], []]}
    with create_writer(shared_cluster) as writer:
        writer.ingest(table_name, columns, "create")
        assert writer.query(f"FROM {table_name}").to_pydict() == columns
