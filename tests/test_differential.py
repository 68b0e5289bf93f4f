"""A short run of the differential test. `make differential` runs longer ones."""

import collections
import contextlib

import pytest

from tests.differential.runner import Runner
from tests.differential.steps import Step


@pytest.fixture(scope="module")
def runner():
    with contextlib.closing(Runner()) as runner:
        yield runner


def test_generated_programs_give_the_results_of_embedded_duckdb(runner):
    counts = collections.Counter()
    required_names = {"failovers", "seal", "ingest", "commit", "hold", "partition", "nextval"}
    required_names |= {"timeouts", "forked_seals", "long_queries", "staged_loads"}
    for seed in range(5, 15):
        outcome = runner.run_seed(seed, 200)
        assert outcome.difference is None, f"seed {seed}\n{outcome.format_report()}"
        counts += outcome.counts
        if counts["statements"] >= 600 and required_names <= counts.keys():
            break
    assert required_names <= counts.keys()


def test_crashes_in_commits_and_beside_a_held_transaction(runner):
    counts, required_names = collections.Counter(), {"crashed_commits", "crashes_beside_holder"}
    for seed in range(7, 12):
        outcome = runner.run_seed(seed, 200, crash_fraction=1)
        assert outcome.difference is None, f"seed {seed}\n{outcome.format_report()}"
        counts += outcome.counts
        if required_names <= counts.keys():
            break
    assert required_names <= counts.keys()


def test_a_difference_is_found_and_shrunk(runner):
    steps = [
        Step("sql", "CREATE TABLE log_0 (id BIGINT)"),
        Step("sql", "INSERT INTO log_0 VALUES (1)"),
        # Only the gateway runs a step of this kind.
        Step("partition", "INSERT INTO log_0 VALUES (2)"),
        Step("seal"),
    ]
    outcome = runner.shrink_outcome(runner.replay_steps(steps), 120)
    assert outcome.difference.category == "rows"
    assert outcome.steps == [steps[0], *steps[2:]]
