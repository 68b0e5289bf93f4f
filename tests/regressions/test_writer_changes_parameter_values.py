"""`Writer.execute` stores each parameter exactly or refuses it, as `Writer.ingest` does."""

import contextlib
import datetime

import pytest

from tests.regressions.outcome_support import check_one_of
from tests.regressions.python_package_support import create_writer

ZONE = datetime.timezone(datetime.timedelta(hours=5))


@pytest.mark.parametrize(
    ("type_name", "value", "expected"),
    [
        ("TIMETZ", datetime.time(8, tzinfo=ZONE), "08:00:00+05"),
        (
            "TIMESTAMP[]",
            [datetime.date(2026, 1, 1), datetime.datetime(2026, 1, 1, 5)],
            "['2026-01-01 00:00:00', '2026-01-01 05:00:00']",
        ),
    ],
    ids=["offset", "time_of_day"],
)
def test_parameter_is_exact_or_refused(shared_cluster, table_name, type_name, value, expected):
    shared_cluster.execute(f"CREATE TABLE {table_name} (value {type_name})")
    with create_writer(shared_cluster) as writer, contextlib.suppress(ValueError):
        writer.execute(f"INSERT INTO {table_name} VALUES (?)", [value])
    rows = shared_cluster.execute(f"SELECT value::VARCHAR FROM {table_name}")
    check_one_of(rows, [(expected,)], [])


def test_exact_parameters_are_accepted(shared_cluster):
    instant = datetime.datetime(2026, 1, 1, 5, tzinfo=ZONE)
    values = [datetime.time(8), instant, [instant, None], [1, 2.5], [], {"a": [1], "b": None}]
    markers = ", ".join(f"? AS value_{index}" for index in range(len(values)))
    with create_writer(shared_cluster) as writer:
        [row] = writer.query(f"SELECT {markers}", values).to_pylist()
    assert list(row.values()) == values
