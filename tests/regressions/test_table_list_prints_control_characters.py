"""`table list` escapes the control characters in a table's name."""

from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    check_outcome,
    try_sql,
)


def test_name_cannot_forge_a_row(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    try_sql(cluster, 'CREATE TABLE "events\x1b[2K\nmain  forged_row" (id INTEGER)')
    cluster.seal()
    output = cluster.run_cli("table", "list").stdout
    check_outcome("\x1b" not in output and "\nmain  forged_row" not in output, output)
