"""A UNIQUE index that an engine cannot rebuild at its start never admits a duplicate."""

import duckdb
import pytest

from tests.regressions.guard_support import EMBEDDED_CONFIG
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, try_sql

# The two timestamps have different dates in Asia/Tokyo, and the same date in UTC.
SETUP = """CREATE TABLE reports AS SELECT {'sent_at': sent_at::TIMESTAMPTZ}::VARIANT AS payload
        FROM (VALUES ('2027-01-05 10:00:00Z'), ('2027-01-05 20:00:00Z')) t(sent_at);
    SET TimeZone = 'Asia/Tokyo'; CREATE UNIQUE INDEX by_day ON reports ((payload.sent_at::DATE))"""


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the index stays dropped if its rebuild fails"
)
def test_duplicate_is_refused_after_a_failed_rebuild(start_cluster, tmp_path):
    cluster, path = start_cluster(**SERVERS_ONLY), tmp_path / "freight.duckdb"
    with duckdb.connect(config=EMBEDDED_CONFIG) as connection:
        connection.execute(f"ATTACH '{path}' (STORAGE_VERSION 'latest'); USE freight; {SETUP}")
    cluster.run_cli("import", path, "--state-dir", tmp_path)
    try_sql(cluster, "INSERT INTO reports FROM reports")
    check_one_of(cluster.execute("SELECT count(*) FROM reports"), [(2,)])
