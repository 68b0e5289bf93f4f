"""The runbook's steps after `recover` give the rows that the dropped writes had given."""

import re

from harness import REPOSITORY_ROOT
from tests.regressions.recover_support import call_gateway, halt_and_recover, trim_log

DELETE_DAY = "DELETE FROM totals WHERE day = 1"
INSERT_DAY = "INSERT INTO totals VALUES (1, 20)"


def are_appends_replayed_first():
    """Whether the runbook loads all appends in one step, and repeats the statements in the next."""
    runbook = (REPOSITORY_ROOT / "docs/operations/runbook.md").read_text()
    return bool(re.search(r"\d\. Load the saved appends.*\n\d\. Repeat the statements", runbook))


def test_reloaded_day_survives_the_runbook(start_cluster, tmp_path):
    cluster = start_cluster(mounts=0)
    cluster.execute("CREATE TABLE totals AS SELECT 1 AS day, 10 AS amount")
    trim_log(cluster)
    _, _, deletion = call_gateway(cluster, "/v1/sql", DELETE_DAY)
    call_gateway(cluster, "/v1/sql", INSERT_DAY)

    report = halt_and_recover(cluster, tmp_path)
    [append], [statement_sequence] = report["appends"], report["statement_commit_sequences"]
    steps = [
        (
            append["commit_sequence"],
            ["load", "{schema}.{table}".format(**append), tmp_path / append["file"]],
        ),
        (
            statement_sequence,
            ["sql", {deletion["commit_sequence"]: DELETE_DAY}[statement_sequence]],
        ),
    ]
    for _, arguments in steps if are_appends_replayed_first() else sorted(steps):
        cluster.run_cli(*arguments)
    assert cluster.execute("FROM totals") == [(1, 20)]
