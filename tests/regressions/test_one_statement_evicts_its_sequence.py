"""One MERGE or UPDATE that calls `nextval` and spills its undo data repeats no value."""

import pytest

from tests.regressions.availability_support import create_arguments
from tests.regressions.guard_support import fail_over
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    check_outcome,
    try_sql,
)

# The first call of nextval follows 20,000 updated rows.
STATEMENTS = {
    "merge": """MERGE INTO rates USING (
            SELECT if(range > 20000 AND range % 100 = 0, -range, range) AS code FROM range(4000000)
        ) AS changes ON rates.code = changes.code
        WHEN MATCHED THEN UPDATE SET price = changes.code + 1
        WHEN NOT MATCHED THEN INSERT (code, price) VALUES (changes.code, 0)""",
    "update": """UPDATE rates SET price = code + 1,
        id = CASE WHEN code > 20000 AND code % 100 = 0 THEN nextval('ids') ELSE id END""",
}


@pytest.mark.parametrize("verb", STATEMENTS)
def test_sequence_exceeds_the_stored_ids_after_a_failover(start_cluster, verb):
    cluster = start_cluster(*create_arguments(engine_memory="128MiB"))
    cluster.execute(
        """CREATE SEQUENCE ids START 10000000;
        CREATE TABLE rates (id BIGINT DEFAULT nextval('ids'), code BIGINT, price BIGINT);
        INSERT INTO rates SELECT range, range, range FROM range(4000000)"""
    )
    cluster.seal()
    try:
        reply = try_sql(cluster, STATEMENTS[verb])
        if "error" in reply:
            check_outcome(reply["reason"] == "invalid" and "sequence" in reply["error"], reply)
            return
        fail_over(cluster)
        reply = try_sql(cluster, "SELECT nextval('ids') > (SELECT max(id) FROM rates) AS is_unused")
    except OSError as error:
        # Corrupted memory can also cause a timeout.
        raise WrongOutcomeError(repr(error)) from error
    check_one_of(reply.get("rows"), [{"is_unused": True}])
