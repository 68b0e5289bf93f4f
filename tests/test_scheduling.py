"""The plugin that distributes the tests."""

import pytest

from tests.scheduling import order_tests, select_cores


@pytest.mark.parametrize("worker_count", [1, 3, 32])
@pytest.mark.parametrize("slow_count", [0, 2, 40, 50])
def test_order_keeps_every_test(worker_count, slow_count):
    ranks = {test: -test for test in range(slow_count)}
    assert sorted(order_tests(range(50), ranks.get, worker_count)) == list(range(50))


def test_each_range_starts_with_slow_tests():
    ranks = {"x": 0, "y": 1, "z": 2}
    assert "".join(order_tests("abzcyxd", ranks.get, 2)) == "xza" + "ybcd"


def test_workers_share_the_cores_evenly():
    cores = list(range(8, 40))
    assigned_cores = [core for index in range(16) for core in select_cores(cores, index, 16)]
    assert sorted(assigned_cores) == sorted(cores * 2)
    assert select_cores([2, 5], 2, 3) == {2, 5}
