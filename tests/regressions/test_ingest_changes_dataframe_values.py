"""`Writer.ingest` stores each named index level and each value, or refuses the DataFrame."""

import datetime
import decimal
import uuid

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

from tests.regressions.python_package_support import create_writer

DAY, TIME = datetime.date(2027, 1, 7), datetime.datetime(2027, 1, 8, 10, 30)
PERIODS = pd.DataFrame({"value": [pd.Period("2027-01", "M")]})
UUIDS = pl.DataFrame({"value": [uuid.UUID(int=1)]})


def create_object_frame(values):
    return pd.DataFrame({"value": pd.Series(values, dtype=object)})


CHANGED_FRAMES = {
    "polars_object": UUIDS,
    "period": PERIODS,
    "period_index": PERIODS.set_index("value"),
    "period_category": PERIODS.astype("category"),
    "period_stream": pa.table(PERIODS).to_reader(),
    "date_and_datetime": create_object_frame([DAY, TIME]),
    "nested_date_and_datetime": create_object_frame([{"stops": [DAY, TIME]}]),
    "naive_and_aware": create_object_frame([TIME, TIME.replace(tzinfo=datetime.UTC)]),
    "datetime_and_integer": create_object_frame([TIME, 5]),
    "time_with_zone": create_object_frame([datetime.time(9, tzinfo=datetime.UTC)]),
    "nanoseconds": create_object_frame([pd.Timestamp("2027-01-08 10:30:00.000000001")]),
}


@pytest.mark.parametrize("name", CHANGED_FRAMES)
def test_changed_value_is_refused(shared_cluster, table_name, name):
    with create_writer(shared_cluster) as writer, pytest.raises(ValueError, match="column 'value'"):
        writer.ingest(table_name, CHANGED_FRAMES[name], "create")


def test_object_columns_of_one_type_are_stored(shared_cluster, table_name):
    values = [DAY, TIME, TIME.time(), decimal.Decimal("1.50"), "text", [1, 2], {"day": DAY}, 1.5]
    columns = {
        str(index): pd.Series([value, None, np.nan], dtype=object)
        for index, value in enumerate(values)
    }
    columns["array"] = pd.Series([np.array([1.0, np.nan]), None, pd.NA], dtype=object)
    columns["aware"] = pd.Series([TIME.replace(tzinfo=datetime.UTC), pd.NaT, None], dtype=object)
    with create_writer(shared_cluster) as writer:
        writer.ingest(table_name, pd.DataFrame(columns), "create")
        rows = writer.query(f"FROM {table_name}").to_pylist()
    assert list(rows[0].values())[: len(values)] == values


def test_named_index_levels_are_stored(shared_cluster, table_name):
    trips = pd.DataFrame({"carrier": ["North", "North", "West"], "hours": [1.0, 3.0, 5.0]})
    averages = trips.groupby("carrier")[["hours"]].rolling(2, min_periods=1).mean()
    expected = {"hours": [1.0, 2.0, 5.0], "carrier": ["North", "North", "West"]}
    with create_writer(shared_cluster) as writer:
        for frame, columns in [
            (averages, expected),
            (averages.swaplevel(), expected),
            (pd.DataFrame([["North", 1]]).set_index(0), {"1": [1], "0": ["North"]}),
        ]:
            writer.ingest(table_name, frame, "replace")
            assert writer.query(f"FROM {table_name}").to_pydict() == columns
