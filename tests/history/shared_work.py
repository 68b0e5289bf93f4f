"""Dashboards with limited tokens and old snapshots, on query services that share their work.

The checkers of `queries` compare these answers with the mounts', and judge these errors.
"""

import itertools
import random
import time
import types
from typing import NamedTuple

from harness.query import QueryClient, QueryError
from tests.history.queries import MountAnswer, ServiceAnswer, list_panels
from tests.history.query_clients import ERRORS
from tests.history.records import LatestRead

# In snapshots.
MAX_SNAPSHOT_AGE = 2
# In requests.
UNIQUE_TEXT_INTERVAL = 4


class PanelAnswer(NamedTuple):
    allowed_table: str
    table_name: str
    snapshot_id: int
    sql: str
    # None for the latest.
    requested_id: int | None
    execution: str | None


def create_tokens(cluster, workload):
    """Returns a token for each panel's table."""
    command = ("token", "create", "--role=reader")
    return {
        name: cluster.run_cli_json(*command, f"--allow=main.{name}", f"only-{name}")["token"]
        for name in dict(list_panels(workload))
    }


def refresh_panels(emit, period, description, workload, index, tokens, first_snapshot_id):
    """All tokens send the same texts, so a cache or an owner could leak another token's answer.

    The tables exist from snapshot `first_snapshot_id` on.
    """
    generator = random.Random(f"{workload.seed}-{index}-panels")
    cluster, latest_id = types.SimpleNamespace(description=description), None
    request_numbers = itertools.count(1)
    while (started_at := time.time()) < period.end_time:
        table_name, sql = generator.choice(list_panels(workload))
        allowed_table = table_name if generator.random() < 0.7 else generator.choice(list(tokens))
        requested_id = None
        if latest_id and generator.random() < 0.2:
            requested_id = latest_id - generator.randint(1, MAX_SNAPSHOT_AGE)
        # The warm-up answers a repeated text first, so the client's execution is "cached". A unique
        # LIMIT keeps the single result row, misses the result cache and uses the partial results.
        text = sql
        if (request_number := next(request_numbers)) % UNIQUE_TEXT_INTERVAL == 0:
            text += f" LIMIT {request_number}"
        try:
            reply = QueryClient(cluster, index, tokens[allowed_table]).send(text, requested_id)
        except ERRORS as error:
            is_denied = isinstance(error, QueryError) and error.status == 403
            is_collected = f"snapshot {requested_id} is no longer retained" in str(error)
            is_before_tables = requested_id is not None and requested_id < first_snapshot_id
            is_missing = is_before_tables and isinstance(error, QueryError) and error.status == 400
            if not (is_collected or is_missing or (is_denied and allowed_table != table_name)):
                times = (started_at, started_at, time.time())
                emit(ServiceAnswer(index, "http", *times, None, None, error=repr(error)))
        else:
            snapshot_id, times = reply["snapshot_id"], (started_at, time.time())
            row = tuple(reply["rows"][0].values())
            emit(
                ServiceAnswer(index, "http", started_at, *times, None, None, sql, snapshot_id, row)
            )
            execution = reply["execution"]
            emit(PanelAnswer(allowed_table, table_name, snapshot_id, sql, requested_id, execution))
            if requested_id is None:
                emit(LatestRead(f"query-{index}", latest_id := snapshot_id, *times))
        time.sleep(0.03)


def check_panels(history):
    """I25: a token gets only its tables' answers, and only from the snapshot that it requested."""
    answers = history.select(PanelAnswer)
    for answer in answers:
        if answer.table_name != answer.allowed_table:
            yield f"{answer} went to a token without that table"
        if answer.requested_id not in (None, answer.snapshot_id):
            yield f"{answer} is from another snapshot"
    compared_keys = {answer[:2] for answer in history.select(MountAnswer)}
    for is_latest in (False, True):
        if not any(
            answer.execution == "incremental"
            and (answer.requested_id is None) == is_latest
            and (answer.snapshot_id, answer.sql) in compared_keys
            for answer in answers
        ):
            yield f"no incremental answer with is_latest={is_latest} was compared"
