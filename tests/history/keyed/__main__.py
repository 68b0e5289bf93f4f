"""Runs each scenario with consecutive seeds, and prints its counts or its first violation."""

import argparse
import itertools
import sys

from tests.history.keyed.model import ViolationError
from tests.history.keyed.scenarios import SCENARIOS, run_scenario


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.history.keyed", description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--seed", type=int, default=1, help="of the first round")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--cycles", type=int, default=6, help="restores or faults in each round")
    options = parser.parse_args()
    seeds, violation_count = range(options.seed, options.seed + options.seeds), 0
    for seed, name in itertools.product(seeds, options.scenarios):
        try:
            result = dict(run_scenario(name, seed, options.cycles))
        except ViolationError as error:
            result = f"VIOLATION {error}"
            violation_count += 1
        print(f"{name}, seed {seed}: {result}", flush=True)
    return int(violation_count > 0)


if __name__ == "__main__":
    sys.exit(main())
