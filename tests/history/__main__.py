"""Runs rounds with consecutive seeds until enough faults are injected. Ends with one JSON line."""

import argparse
import itertools
import json
import multiprocessing
import sys
from collections import Counter
from concurrent.futures import FIRST_COMPLETED, ProcessPoolExecutor, wait
from pathlib import Path

from tests.history.isolation import run_isolated_round


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.history", description=__doc__)
    add = parser.add_argument
    add("--faults", type=int, default=500)
    add("--seed", type=int, default=1, help="of the first round")
    add("--duration", type=float, default=90, help="seconds of faults in each round")
    add("--parallel", type=int, default=1, help="rounds at a time; each needs 8 cores and 16 GB")
    add("--jobs", type=int, default=120)
    add("--mounts", type=int, default=8, help="at least 2; peers are used from 4 on")
    add("--rows-per-second", type=int, default=150_000)
    add("--fault-kind", action="append", help="inject only these kinds")
    add(
        "--maintenance",
        action="store_true",
        help="instead of faults: add, drain and replace nodes, and restart every process",
    )
    add("--upgrade-from", type=Path, help="instead of faults: upgrade from this `pagelayer`")
    add(
        "--old-package",
        type=Path,
        help="the directory with the Python package of 0.3.1, on which the main jobs then run",
    )
    add("--output-directory", type=Path, default=Path("target/history"), help="histories and logs")
    return parser.parse_args()


def run_rounds(arguments):
    """Yields each round's summary."""
    seeds = itertools.count(arguments.seed)
    fault_count, running = 0, set()
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(arguments.parallel, context, max_tasks_per_child=1) as executor:
        while running or fault_count < arguments.faults:
            while fault_count < arguments.faults and len(running) < arguments.parallel:
                running.add(executor.submit(run_isolated_round, arguments, next(seeds)))
            finished, running = wait(running, return_when=FIRST_COMPLETED)
            for future in finished:
                summary = future.result()
                fault_count += max(1, summary["faults"].total())
                yield summary


def main():
    faults, counts, failed_seeds = Counter(), Counter(), []
    for summary in run_rounds(parse_arguments()):
        faults.update(summary["faults"])
        counts.update(summary["counts"])
        print(
            f"seed {summary['seed']}: {summary['faults'].total()} faults, "
            f"{summary['counts']['snapshots']} snapshots, {summary['rows_per_second']} rows/s, "
            f"longest write gap {summary['max_write_gap_seconds']} s, "
            f"{summary['violation_count']} violations",
            flush=True,
        )
        for promise, messages in summary["violations"].items():
            print(*(f"  {promise}: {message}" for message in messages), sep="\n", flush=True)
        if summary["violation_count"]:
            failed_seeds.append(summary["seed"])
    totals = {"fault_count": faults.total(), "faults": faults, "counts": counts}
    print(json.dumps({"failed_seeds": failed_seeds, **totals}))
    return 1 if failed_seeds else 0


if __name__ == "__main__":
    sys.exit(main())
