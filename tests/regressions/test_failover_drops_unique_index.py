"""An imported UNIQUE index that names a temporary type never admits a duplicate."""

import duckdb

from tests.regressions.guard_support import (
    EMBEDDED_CONFIG,
    fail_over,
)
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import check_one_of, try_sql

CREATE_TYPE = "CREATE TEMP TYPE state_type AS ENUM ('open', 'void')"
INSERT = f"{CREATE_TYPE}; INSERT INTO orders VALUES ('open')"


def test_duplicate_is_refused_after_a_failover(start_cluster, tmp_path):
    cluster, path = start_cluster(**SERVERS_ONLY), tmp_path / "freight.duckdb"
    with duckdb.connect(config=EMBEDDED_CONFIG) as connection:
        connection.execute(f"ATTACH '{path}' AS freight (STORAGE_VERSION 'v2.0.0'); USE freight")
        connection.execute(f"{CREATE_TYPE}; CREATE TABLE orders (state TEXT)")
        connection.execute("CREATE UNIQUE INDEX by_state ON orders ((state::state_type))")
    result = cluster.run_cli("import", path, "--state-dir", tmp_path, check=False)
    if result.returncode != 0:
        assert "by_state" in result.stderr
        return
    cluster.seal()
    try_sql(cluster, INSERT)
    fail_over(cluster)
    cluster.seal()
    try_sql(cluster, INSERT)
    check_one_of(cluster.execute("FROM orders"), [], [("open",)])
