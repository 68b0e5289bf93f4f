"""`Writer.ingest` stores a zoned time of the year 9999 inside a list or a struct."""

import datetime
import zoneinfo

import pandas as pd
import pytest

from tests.regressions.python_package_support import create_writer

END = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=zoneinfo.ZoneInfo("America/New_York"))


@pytest.mark.parametrize(
    ("value", "expression"),
    [([END], "validity[1]"), ({"until": END}, "validity.until")],
    ids=["list", "struct"],
)
def test_nested_time_is_stored(shared_cluster, table_name, value, expression):
    with create_writer(shared_cluster) as writer:
        writer.ingest(table_name, pd.DataFrame({"validity": [value]}), mode="create")
    query = f"SELECT epoch({expression}) FROM {table_name}"
    assert shared_cluster.execute(query) == [(END.timestamp(),)]


def test_changed_field_beside_such_a_time_is_refused(shared_cluster, table_name):
    days = [datetime.date(2027, 1, 1), datetime.datetime(2027, 1, 2, 3)]
    frame = pd.DataFrame({"validity": [{"until": END, "day": day} for day in days]})
    with create_writer(shared_cluster) as writer, pytest.raises(ValueError, match="validity"):
        writer.ingest(table_name, frame, mode="create")
