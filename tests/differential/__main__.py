"""Runs programs with consecutive seeds on parallel clusters. Ends with one JSON line."""

import argparse
import json
import multiprocessing
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from tests.differential.runner import replay_report, run_seeds


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.differential", description=__doc__)
    add = parser.add_argument
    add("--programs", type=int, default=20)
    add("--statements", type=int, default=200, help="in each program")
    add("--seed", type=int, default=1, help="of the first program")
    add("--parallel", type=int, default=1, help="clusters at a time")
    add("--timeout", type=float, default=60, help="seconds without an answer that are an outage")
    add("--shrink-seconds", type=float, default=60, help="for each program with a difference")
    add("--without", action="append", default=[], help="a generator function not to use")
    add(
        "--transaction-crashes",
        type=float,
        default=0,
        help="the fraction of commits, and of writes beside a held transaction, that crash",
    )
    add("--replay", type=Path, help="run the steps of this report instead")
    add("--output-directory", type=Path, default=Path("target/differential"), help="for reports")
    return parser.parse_args()


def main():
    arguments, start_time = parse_arguments(), time.monotonic()
    if arguments.replay:
        return replay_report(arguments)
    seeds = range(arguments.seed, arguments.seed + arguments.programs)
    counts, failures = Counter(), {}
    with ProcessPoolExecutor(arguments.parallel, multiprocessing.get_context("spawn")) as pool:
        futures = [
            pool.submit(run_seeds, arguments, seeds[index :: arguments.parallel])
            for index in range(arguments.parallel)
        ]
        for future in futures:
            worker_counts, worker_failures = future.result()
            counts += worker_counts
            failures |= worker_failures
    seconds = round(time.monotonic() - start_time)
    print(json.dumps({"failed_seeds": failures, "seconds": seconds, "counts": counts}))
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
