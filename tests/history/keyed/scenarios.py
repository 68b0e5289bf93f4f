"""A seed fixes a scenario's steps, but not how many rows its jobs write beside them."""

import contextlib
import functools
import random

from harness import Cluster
from tests.history.keyed import faults, restores
from tests.history.keyed.jobs import Jobs

CLUSTER_ARGUMENTS = [
    "--seal-interval=1h",
    "--publication-delay=50ms",
    "--query-services=0",
    "--mounts=1",
]
# Each has a function, and further arguments of its clusters.
SCENARIOS = {
    "restore": (restores.run_restores, []),
    "table_restore": (restores.run_table_restores, []),
    "import": (functools.partial(restores.run_moves, False), []),
    "backup_restore": (functools.partial(restores.run_moves, True), []),
    "memory": (faults.run_large_queries, faults.MEMORY_ARGUMENTS),
    "addresses": (faults.run_address_exchanges, faults.ADDRESS_ARGUMENTS),
}


def run_scenario(name, seed, cycle_count):
    """Returns the count of each kind of reply and step, or raises `ViolationError`."""
    run_cycles, arguments = SCENARIOS[name]
    with contextlib.ExitStack() as stack:

        def start_cluster():
            """Stops the previous one."""
            stack.close()
            return stack.enter_context(Cluster(*CLUSTER_ARGUMENTS, *arguments))

        jobs = Jobs(start_cluster())
        run_cycles(jobs, random.Random(f"{name}-{seed}"), cycle_count, start_cluster)
        jobs.check_snapshot(jobs.cluster.seal())
        return jobs.model.counts
