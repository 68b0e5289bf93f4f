"""`Writer.ingest` stores a DataFrame whose values Arrow converts exactly."""

import datetime
import zoneinfo

import pandas as pd

from tests.regressions.python_package_support import create_writer


def test_last_local_time_of_the_year_9999_is_stored(shared_cluster, table_name):
    end = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=zoneinfo.ZoneInfo("America/New_York"))
    frame = pd.DataFrame({"valid_until": pd.Series([end], dtype=object)})
    with create_writer(shared_cluster) as writer:
        writer.ingest(table_name, frame, mode="create")
    query = f"SELECT epoch(valid_until) FROM {table_name}"
    assert shared_cluster.execute(query) == [(end.timestamp(),)]


def test_index_with_an_empty_name_is_dropped(shared_cluster, table_name):
    with create_writer(shared_cluster) as writer:
        writer.ingest(table_name, pd.DataFrame({"id": [7]}).rename_axis(""), mode="create")
    assert shared_cluster.execute(f"FROM {table_name}") == [(7,)]
