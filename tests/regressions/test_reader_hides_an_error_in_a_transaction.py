"""In a transaction, a reader's invalid statement raises the same error as on a stock connection."""

import duckdb
import pytest

from tests.regressions.planner_support import READERS, open_reader

ERRORS = [
    ("FROM missing_table", "missing_table does not exist"),
    ("SELECT missing_column FROM range(1)", 'column "missing_column" not found'),
]


def get_error_message(cluster, kind, time_zone, sql, is_in_transaction):
    with open_reader(cluster, kind, autoinstall_known_extensions=False) as query:
        query(f"SET TimeZone = '{time_zone}'")
        if is_in_transaction:
            query("BEGIN")
        with pytest.raises(duckdb.Error) as error:
            query(sql)
        return str(error.value)


@pytest.mark.parametrize(("sql", "expected"), ERRORS)
@pytest.mark.parametrize("time_zone", ["UTC", "Europe/Berlin"])
@pytest.mark.parametrize("kind", READERS[:2])
def test_error_in_a_transaction(shared_cluster, kind, time_zone, sql, expected):
    assert expected in get_error_message(shared_cluster, kind, time_zone, sql, True)


@pytest.mark.parametrize(("sql", "expected"), ERRORS)
@pytest.mark.parametrize(("kind", "is_in_transaction"), [("reader", False), ("stock", True)])
def test_error_without_the_trigger(shared_cluster, kind, is_in_transaction, sql, expected):
    assert expected in get_error_message(shared_cluster, kind, "UTC", sql, is_in_transaction)
