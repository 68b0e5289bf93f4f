"""Runs programs on one cluster, and shrinks those that show a difference."""

import collections
import contextlib
import dataclasses
import time
from random import Random

import adbc_driver_manager
import duckdb

from harness import Cluster
from tests.crash_points import find_crash_points
from tests.differential.executor import Executor
from tests.differential.generator import Generator
from tests.differential.steps import DifferenceError, Step, parse_program

CLUSTER_ARGUMENTS = [
    "--seal-interval=1h",
    "--publication-delay=1ms",
    "--gateway-arg=--engine-threads=2",
    "--gateway-arg=--engine-memory-limit=2GiB",
    "--gateway-arg=--max-partitions=4",
    "--gateway-arg=--transaction-idle-timeout=10m",
    "--mount-arg=--disk-cache-size=0",
]
# A cluster keeps every snapshot, so it is replaced after this many programs.
PROGRAMS_PER_CLUSTER = 8
# Every program whose seed is a multiple of this stages its loads.
STAGING_SEED_INTERVAL = 3
COMMIT_CRASH_POINTS = find_crash_points("statement", "commit")


@dataclasses.dataclass
class Outcome:
    steps: list[Step]
    counts: collections.Counter
    difference: DifferenceError | None = None
    log_lines: list[str] = dataclasses.field(default_factory=list)

    def format_report(self):
        """Returns text that `--replay` accepts."""
        comments = [*str(self.difference).splitlines()[:12], *self.log_lines]
        lines = [f"# {line[:1600]}" for line in comments] + [step.format() for step in self.steps]
        return "\n".join(lines) + "\n"


def add_transaction_crashes(steps, executor, generator, fraction):
    """Gives a crash point to `fraction` of the commits, and of the writes beside a holder."""
    for step in steps:
        if executor.is_in_transaction:
            can_crash = step.kind == "commit" and not executor.holder
        else:
            can_crash = step.kind in ("sql", "ingest") and executor.holder
        if can_crash and generator.random() < fraction:
            yield dataclasses.replace(step, crash_point=generator.choice(COMMIT_CRASH_POINTS))
        else:
            yield step


class Runner:
    def __init__(self, timeout_seconds=60):
        self.timeout_seconds = timeout_seconds
        self.cluster, self.empty_snapshot_id, self.program_count = None, None, 0
        self.stages_loads = False

    def close(self):
        if self.cluster:
            self.cluster.close()
        self.cluster = None

    def reset_database(self, stages_loads):
        self.program_count += 1
        is_reusable = self.cluster and stages_loads == self.stages_loads
        if is_reusable and self.program_count % PROGRAMS_PER_CLUSTER:
            self.cluster.run_cli("restore", self.empty_snapshot_id)
        else:
            self.close()
            staging_arguments = ["--gateway-arg=--staging-threshold=1B"] if stages_loads else []
            self.cluster = Cluster(*CLUSTER_ARGUMENTS, *staging_arguments)
            self.stages_loads = stages_loads
            self.cluster.start()
            self.empty_snapshot_id = self.cluster.seal()

    def run_seed(self, seed, statement_count, excluded_names=(), crash_fraction=0):
        stages_loads = seed % STAGING_SEED_INTERVAL == 0

        def generate_steps(executor):
            generator = Generator(seed, executor, excluded_names, stages_loads)
            steps = generator.generate_program(statement_count)
            return add_transaction_crashes(
                steps, executor, Random(f"{seed}-crashes"), crash_fraction
            )

        return self.run_program(generate_steps, stages_loads)

    def replay_steps(self, steps):
        return self.run_program(lambda _: steps, Step("stage_loads") in steps)

    def run_program(self, generate_steps, stages_loads):
        self.reset_database(stages_loads)
        with contextlib.closing(Executor(self.cluster, self.timeout_seconds)) as executor:
            outcome = Outcome([], executor.counts)
            try:
                for step in generate_steps(executor):
                    outcome.steps.append(step)
                    executor.run_step(step)
            except DifferenceError as difference:
                outcome.difference = difference
            except adbc_driver_manager.Error as error:
                outcome.difference = DifferenceError("connection error", error)
            except duckdb.Error as error:
                # Embedded DuckDB has failed by itself, so the program has no expected result.
                outcome.difference = DifferenceError("reference failure", error)
        if outcome.difference and outcome.difference.category in ("outage", "reference failure"):
            logs = "".join(map(self.cluster.read_log, self.cluster.get_process_names("gateway")))
            lines = sorted(line for line in logs.splitlines() if "the term has ended" in line)
            outcome.log_lines = lines[-2:]
            self.close()
        return outcome

    def shrink_outcome(self, outcome, timeout_seconds):
        """Removes ever shorter runs of steps while a difference of the same category remains."""
        deadline = time.monotonic() + timeout_seconds
        category, run_length = outcome.difference.category, len(outcome.steps)
        while run_length > 1:
            run_length = (run_length + 1) // 2
            end = len(outcome.steps) - 1
            while end > 1 and time.monotonic() < deadline:
                start = max(1, end - run_length)
                candidate = self.replay_steps(outcome.steps[:start] + outcome.steps[end:])
                if candidate.difference and candidate.difference.category == category:
                    outcome = candidate
                end = min(start, len(outcome.steps) - 1)
        return outcome


def report_outcome(runner, outcome, name, arguments):
    outcome = runner.shrink_outcome(outcome, arguments.shrink_seconds)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    path = arguments.output_directory / f"{name}.jsonl"
    path.write_text(outcome.format_report())
    summary = str(outcome.difference).splitlines()[0][:300]
    print(f"{path} ({len(outcome.steps)} steps): {summary}", flush=True)


def run_seeds(arguments, seeds):
    """Returns the counts of steps, and the category of each failed seed."""
    counts, failures = collections.Counter(), {}
    with contextlib.closing(Runner(arguments.timeout)) as runner:
        for seed in seeds:
            outcome = runner.run_seed(
                seed, arguments.statements, arguments.without, arguments.transaction_crashes
            )
            counts += outcome.counts
            if outcome.difference:
                failures[seed] = outcome.difference.category
                report_outcome(runner, outcome, f"seed-{seed}", arguments)
    return counts, failures


def replay_report(arguments):
    with contextlib.closing(Runner(arguments.timeout)) as runner:
        outcome = runner.replay_steps(parse_program(arguments.replay.read_text()))
        if outcome.difference:
            report_outcome(runner, outcome, f"{arguments.replay.stem}-replayed", arguments)
    return outcome.difference is not None
