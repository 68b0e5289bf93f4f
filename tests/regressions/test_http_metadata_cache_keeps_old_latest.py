"""The guide's script for `latest` over HTTP reads the newest snapshot under any cache option."""

import re

from harness import REPOSITORY_ROOT
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    check_outcome,
)
from tests.test_http_reads import run_reader

READER = """
connection.execute("SET GLOBAL enable_http_metadata_cache = true")
for _ in range(3):
    run_cli("sql", "INSERT INTO events VALUES (1)")
    run_cli("seal")
    query(re.sub("https://[^']*/v1/files/freight", url, script))
"""


def test_each_run_reads_the_newest_snapshot_or_fails(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id INTEGER)")
    guide = (REPOSITORY_ROOT / "docs/guide/reading.md").read_text()
    blocks = re.findall(r"```sql\n(.*?)```", guide, re.DOTALL)
    (script,) = [block for block in blocks if "/latest/snapshot_id" in block]
    script += "SELECT count(*) FROM freight.events"
    first, second, third = run_reader(cluster, f"import re\nscript = {script!r}\n{READER}")
    assert first == [[1]]
    results = [(second, [[2]]), (third, [[3]])]
    check_outcome(
        all(isinstance(actual, str) or actual == expected for actual, expected in results), results
    )
