"""Short keyed rounds. `python -m tests.history.keyed` runs longer ones, and the memory scenario."""

import pytest

from tests.history.keyed.scenarios import run_scenario


@pytest.mark.parametrize(
    ("name", "cycle_count", "expected_counts"),
    [
        ("restore", 2, {"restores"}),
        ("table_restore", 4, {"table_restores", "restores", "duplicate", "refused"}),
        ("import", 1, {"moves", "duplicate"}),
        ("backup_restore", 1, {"moves", "duplicate"}),
        ("addresses", 1, {"exchanges"}),
    ],
)
def test_each_keyed_write_is_stored_once(name, cycle_count, expected_counts):
    assert expected_counts <= run_scenario(name, 1, cycle_count).keys()
