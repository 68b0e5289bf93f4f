"""The plugin that distributes the tests."""

import pytest

from tests.scheduling import order_tests, select_cores


@pytest.mark.parametrize("worker_count", [1, 3, 32])
@pytest.mark.parametrize("slow_count", [0, 2, 40, 50])
def test_order_keeps_every_test(worker_count, slow_count):
    tests = list(range(50))
    assert sorted(order_tests(tests, lambda test: test < slow_count, worker_count)) == tests


def test_slow_tests_start_ranges_that_are_far_apart():
    assert "".join(order_tests("abXYcdefg", str.isupper, 4)) == "ab" + "Xc" + "de" + "Yfg"


def test_workers_share_the_cores_evenly():
    cores = list(range(8, 40))
    assigned_cores = [core for index in range(16) for core in select_cores(cores, index, 16)]
    assert sorted(assigned_cores) == sorted(cores * 2)
    assert select_cores([2, 5], 2, 3) == {2, 5}
