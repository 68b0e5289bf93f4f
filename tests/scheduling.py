"""A pytest plugin that gives each xdist worker a few cores, and starts the slowest tests first."""

import itertools
import os
from pathlib import Path

import pytest

WORKER_CORE_COUNT = 4
# One test id on each line, without its parameters, the slowest first.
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
        ranks = {name: rank for rank, name in enumerate(SLOW_TESTS_PATH.read_text().split())}
        items[:] = order_tests(
            items, lambda item: ranks.get(item.nodeid.partition("[")[0]), worker["workercount"]
        )


def select_cores(cores, worker_index, worker_count):
    """The ranges of neighboring workers overlap, so that the kernel can balance their load."""
    first_index = worker_index * len(cores) // worker_count
    return {cores[(first_index + offset) % len(cores)] for offset in range(WORKER_CORE_COUNT)}


def order_tests(tests, get_rank, worker_count):
    """Starts each worker's range with its share of the tests that have a rank.

    `--dist worksteal` gives each worker one contiguous range, and moves tests from its end. The
    other tests keep their order, so that they share their module's and package's fixtures.
    """
    slow_tests = sorted((test for test in tests if get_rank(test) is not None), key=get_rank)
    other_tests = iter(test for test in tests if get_rank(test) is None)
    ordered_tests = []
    for worker_index in range(worker_count):
        range_end = len(ordered_tests) + (len(tests) - len(ordered_tests)) // (
            worker_count - worker_index
        )
        ordered_tests += slow_tests[worker_index::worker_count]
        ordered_tests += itertools.islice(other_tests, max(0, range_end - len(ordered_tests)))
    return ordered_tests
