"""Jobs that check what a statement sees across tables (I15), and the order of a writer's rows.

The writer adds each number to `ordered_events`, by an append or a slow transaction, and
only then inserts it into `ordered_progress`. The observer's appends fill row groups, so that the
gateway rewrites the table's tail, and has a backlog to apply before each of the observer's queries.
"""

import itertools
import random
import time

import pyarrow as pa

from bench.freight.systems import GatewaySink
from tests.history.records import ProgressRead
from tests.history.writers import create_load_request, post_with_retries

# Less than a row group, which the gateway would apply at once.
FILLER_ROW_COUNT = 100_000
SETUP = [
    # The second column makes a backlog slower to apply.
    "CREATE TABLE ordered_events (number BIGINT, note VARCHAR DEFAULT 'more than twelve bytes')",
    "CREATE TABLE ordered_progress (number BIGINT)",
    "CREATE VIEW ordered_state AS SELECT (SELECT coalesce(max(number), 0) FROM ordered_progress), "
    "(SELECT coalesce(max(number), 0) FROM ordered_events WHERE number > 0)",
]


def run_writer(_emit, period, endpoints, seed):
    """Uses HTTP, whose single round trip lets two writes fit into one apply of the backlog."""
    generator = random.Random(seed)
    for number in itertools.count(1):
        if time.time() > period.end_time:
            break
        event = create_load_request("ordered_events", pa.table({"number": [number]}))
        if generator.random() < 0.15:
            # The rewrite of the tail must not move earlier rows behind this uncommitted one.
            script = f"INSERT INTO ordered_events (number) VALUES ({number}); SELECT sleep_ms(30)"
            event = "/v1/sql", "text/plain", script
        # VALUES takes the append path, and SELECT the statement path.
        source = generator.choice(["VALUES", "SELECT", "SELECT"])
        progress = "/v1/sql", "text/plain", f"INSERT INTO ordered_progress {source} ({number})"
        post_with_retries(endpoints, 0, *event, f"event-{number}")
        post_with_retries(endpoints, 0, *progress, f"progress-{number}")


def run_observer(emit, period, endpoints):
    sink = GatewaySink(endpoints)
    filler = pa.table({"number": pa.repeat(0, FILLER_ROW_COUNT)})

    def read_progress(cursor):
        cursor.execute("FROM ordered_state")
        emit(ProgressRead(*cursor.fetchone()))

    for index in itertools.count():
        time.sleep(0.1)
        if time.time() > period.end_time:
            break
        sink.append("ordered_events", filler, f"filler-{index}")
        sink.call_with_retries(read_progress)
    sink.close()


def find_defects(execute):
    """Yields each row of a snapshot that is not stored in the order of its writer."""
    rows = execute("SELECT number FROM ordered_events WHERE number > 0")
    for index, (number,) in enumerate(rows):
        if number != index + 1:
            yield f"row {index} of the writer of ordered_events is {number}"
            break
    last_rows = {}
    for job_index, *row in execute("SELECT job_index, position, row_index FROM queue"):
        if last_rows.get(job_index, []) > row:
            yield f"job {job_index}: row {row} of queue follows {last_rows[job_index]}"
        last_rows[job_index] = row
