"""A pytest plugin that gives each xdist worker a few cores, and starts the slowest tests first."""

import itertools
import os
from pathlib import Path

import pytest

WORKER_CORE_COUNT = 4
MIN_ORDERED_WORKER_COUNT = 16
# The ids of the tests that take over 85 s. Most keep several cores busy, so keep the list short.
SLOW_TESTS_PATH = Path(__file__).with_name("slow_tests.txt")


def pytest_configure(config):
    """Servers size their thread pools by the affinity that they inherit from the worker."""
    if worker := getattr(config, "workerinput", None):
        worker_index = int(worker["workerid"].removeprefix("gw"))
        cores = select_cores(sorted(os.sched_getaffinity(0)), worker_index, worker["workercount"])
        os.sched_setaffinity(0, cores)
        # DuckDB ignores the affinity, and takes its default thread counts from this variable.
        os.environ["SLURM_CPUS_ON_NODE"] = str(len(cores))


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if worker := getattr(config, "workerinput", None):
        slow_ids = set(SLOW_TESTS_PATH.read_text().splitlines())
        # On few cores, the slow tests would starve each other, and the order saves little time.
        if (worker_count := worker["workercount"]) >= MIN_ORDERED_WORKER_COUNT:
            items[:] = order_tests(items, lambda item: item.nodeid in slow_ids, worker_count)


def select_cores(cores, worker_index, worker_count):
    """The ranges of neighboring workers overlap, so that the kernel can balance their load."""
    first_index = worker_index * len(cores) // worker_count
    return {cores[(first_index + offset) % len(cores)] for offset in range(WORKER_CORE_COUNT)}


def order_tests(tests, is_slow, worker_count):
    """Starts the workers' ranges with the slow tests, spread evenly over the cores.

    `--dist worksteal` gives each worker one contiguous range, and moves tests from its end. The
    other tests keep their order, so that they share their module's and package's fixtures.
    """
    slow_tests, other_tests = list(filter(is_slow, tests)), itertools.filterfalse(is_slow, tests)
    ordered_tests, slow_count = [], len(slow_tests)
    for index in range(worker_count):
        range_length = (len(tests) - len(ordered_tests)) // (worker_count - index)
        share = slow_tests[
            index * slow_count // worker_count : (index + 1) * slow_count // worker_count
        ]
        ordered_tests += [*share, *itertools.islice(other_tests, max(0, range_length - len(share)))]
    return ordered_tests
