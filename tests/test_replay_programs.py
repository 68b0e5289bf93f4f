"""A short run of the replay checker (tests/replay): seals, forks and failovers change no cell."""

import pytest

from tests.regressions.replay_support import create_arguments
from tests.replay.generator import create_program
from tests.replay.runner import Runner

FULL_ROW_GROUP_SIZE = 122_880


@pytest.mark.parametrize(
    ("seed", "storage_version", "row_group_size"),
    [
        (1, "v2.0.0", None),
        (4, "v2.0.0", None),
        (4, "v1.5.0", None),
        (4, "v1.2.0", None),
        (310, "v2.0.0", FULL_ROW_GROUP_SIZE),
    ],
)
def test_program_keeps_its_cells(start_cluster, seed, storage_version, row_group_size):
    runner = Runner(start_cluster(*create_arguments(storage_version)))
    runner.run_program(create_program(seed, row_group_size, storage_version))
    assert runner.counts["transactions"] > 3 * runner.counts["failed transactions"]
