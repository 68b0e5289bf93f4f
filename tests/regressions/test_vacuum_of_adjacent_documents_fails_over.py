"""A vacuum causes no failover if large text values are adjacent among many short ones."""

import pytest

from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    list_log_lines,
)

INSERT_DOCUMENTS = "INSERT INTO documents SELECT repeat(md5(range::TEXT), 31250) FROM range(8);"


@pytest.mark.parametrize(
    ("short_row_count", "vacuum_percent"),
    [(0, 90), (10_000, 0), (10_000, 90)],
)
def test_seals_keep_the_term(start_cluster, short_row_count, vacuum_percent):
    arguments = create_arguments(f"--vacuum-percent={vacuum_percent}", engine_memory="128MiB")
    cluster = start_cluster(*arguments, seal_interval="1h")
    cluster.execute("CREATE TABLE documents (body TEXT)")
    insert_short_rows = f"INSERT INTO documents SELECT 'short' FROM range({short_row_count});"
    for sql in [
        insert_short_rows + INSERT_DOCUMENTS * 9,
        INSERT_DOCUMENTS * 9 + insert_short_rows,
        *["CREATE OR REPLACE TABLE marker AS SELECT 1"] * 5,
    ]:
        create_gateway_client(cluster).execute(sql)
        cluster.run_cli("seal", check=False)
    failures = list_log_lines(cluster, "gateway", "Checkpoint failed")
    check_condition(not failures, failures)
