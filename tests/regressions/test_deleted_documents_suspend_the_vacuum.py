"""The vacuum resumes after the large values of a table have been deleted."""

import pytest

from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    list_log_lines,
    poll_until,
)
from tests.regressions.guard_support import fail_over
from tests.test_row_groups import get_row_group_sizes

INSERT_BATCH = """INSERT INTO documents
    SELECT range, if(range < 8, repeat(md5(range::TEXT), 31250), 'short') FROM range(100)"""


def delete_documents(cluster, condition):
    """Seals 10 batches of 8 values of 1 MB and 92 short ones, and deletes the large values."""
    cluster.execute("CREATE TABLE documents (id INTEGER, body TEXT)")
    for _ in range(10):
        cluster.execute(INSERT_BATCH)
        cluster.seal()
    cluster.execute(f"DELETE FROM documents WHERE {condition}")
    cluster.seal()


def is_other_table_vacuumed(cluster):
    cluster.execute(
        "CREATE OR REPLACE TABLE numbers AS FROM range(300000)",
        "DELETE FROM numbers WHERE range % 4 > 0",
    )

    def is_merged():
        cluster.execute("CREATE OR REPLACE TABLE marker AS SELECT 1")
        return get_row_group_sizes(cluster, "numbers") == [75000]

    return poll_until(is_merged, 120)


@pytest.mark.parametrize("condition", ["true", "id < 8"])
def test_vacuum_resumes(start_cluster, condition):
    arguments = create_arguments("--vacuum-percent=90", engine_memory="64MiB", mounts=1)
    cluster = start_cluster(*arguments, seal_interval="1h")
    delete_documents(cluster, condition)
    # A new engine has no cached estimate.
    fail_over(cluster)
    check_condition(
        is_other_table_vacuumed(cluster), list_log_lines(cluster, "gateway", "are suspended")
    )
