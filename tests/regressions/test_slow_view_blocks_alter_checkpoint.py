"""A view that cannot be bound in time does not block the checkpoint of an ALTER TABLE."""

import contextlib

from harness import wait_until
from harness.tools import get_binary_path
from tests.regressions.availability_support import check_condition
from tests.regressions.replay_support import create_arguments

# With the second `text_length`, this function call is very slow, and ignores interrupts.
SLOW_EXPRESSION = "jaro_similarity(repeat('a', text_length()), repeat('b', text_length()))::INT"


def test_drop_column_ends_beside_a_slow_view(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE TABLE events AS SELECT 1 AS id, 2 AS kind",
        "CREATE MACRO text_length() AS 1",
        f"CREATE VIEW slow_events AS SELECT id FROM events, range({SLOW_EXPRESSION})",
        "CREATE OR REPLACE MACRO text_length() AS 20000000",
    )
    command = [get_binary_path(), "--config", cluster.description["config"], "sql"]
    process = cluster.spawn_process("alter", [*command, "ALTER TABLE events DROP COLUMN kind"])
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: process.poll() is not None, "the ALTER ends", 15)
    check_condition(process.poll() == 0, f"the ALTER's exit status is {process.poll()}")
