"""Runs the programs of many seeds on clusters, and prints each difference and the counts."""

import argparse
import collections
import concurrent.futures
import sys
import time

from harness import Cluster
from tests.regressions.replay_support import create_arguments
from tests.replay.generator import create_program
from tests.replay.runner import Runner


def run_programs(storage_version, programs, deadline):
    """A program that fails ends its cluster, so that it cannot affect the next."""
    counts = collections.Counter()
    while programs and time.time() < deadline:
        options = {"seal_interval": "1h", "publication_delay": "50ms", "retention": "5s"}
        with Cluster(*create_arguments(storage_version), **options) as cluster:
            runner = Runner(cluster)
            try:
                while programs and time.time() < deadline:
                    program = programs.pop(0)
                    runner.run_program(program)
            except Exception as error:
                counts["failed programs"] += 1
                print(f"seed {program['config']['seed']}, {storage_version}: {error}", flush=True)
            counts += runner.counts
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0, help="the first seed")
    parser.add_argument("--seeds", type=int, default=30, help="the number of seeds")
    parser.add_argument("--storage-version", help="replaces the one that each seed draws")
    parser.add_argument(
        "--row-group-size", type=int, help="scales the statements; 122880 fills row groups"
    )
    parser.add_argument("--jobs", type=int, default=3, help="the number of concurrent clusters")
    parser.add_argument("--timeout", type=float, default=3600, help="seconds to start programs")
    arguments = parser.parse_args()
    groups = collections.defaultdict(list)
    for seed in range(arguments.seed, arguments.seed + arguments.seeds):
        program = create_program(seed, arguments.row_group_size, arguments.storage_version)
        groups[program["config"]["storage_version"], seed % arguments.jobs].append(program)
    counts, deadline = collections.Counter(), time.time() + arguments.timeout
    with concurrent.futures.ProcessPoolExecutor(arguments.jobs) as pool:
        futures = [
            pool.submit(run_programs, storage_version, programs, deadline)
            for (storage_version, _), programs in sorted(groups.items())
        ]
        for future in futures:
            counts += future.result()
    print(dict(counts))
    sys.exit(counts["failed programs"] > 0)


if __name__ == "__main__":
    main()
