"""A query service that cannot reach the metadata nodes stops accepting a revoked token."""

import contextlib
import itertools
import json
import time

from harness import REPOSITORY_ROOT, Cluster, wait_until
from harness.query import QueryClient, QueryError
from tests.history import isolation
from tests.regressions.outcome_support import (
    check_one_of,
    run_package_script,
)
from tests.test_query_access import create_token

LEASE_SECONDS = 5
METADATA_NAMES = [f"metadata-{index}" for index in range(3)]
# A user namespace must be created before DuckDB starts its threads.
ISOLATED_SCRIPT = """
from tests.history.isolation import enter_namespaces
enter_namespaces()
import json, sys
from tests.regressions.test_cut_off_service_accepts_a_revoked_token import query_after_revocation
print(json.dumps(query_after_revocation(sys.argv[1])))
"""


def try_query(client, snapshot_id):
    with contextlib.suppress(QueryError):
        return client.send("FROM salaries", snapshot_id)["rows"]


def query_after_revocation(library_directory):
    environment = {"LD_PRELOAD": str(isolation.build_preload_library(library_directory))}
    cluster = Cluster(environment=environment, lease_duration=f"{LEASE_SECONDS}s")
    network = isolation.Network(cluster, ["query-0", *METADATA_NAMES])
    links = [link for name in METADATA_NAMES for link in itertools.permutations(["query-0", name])]
    with cluster:
        cluster.execute("CREATE TABLE salaries AS SELECT 'secret' AS value")
        snapshot_id = cluster.seal()
        client = QueryClient(cluster, token=create_token(cluster, "former", "--role=reader"))
        wait_until(lambda: try_query(client, snapshot_id), "the service answers")
        with network.drop_packets(links):
            cluster.run_cli("token", "revoke", "former")
            time.sleep(4 * LEASE_SECONDS)
            return [try_query(client, snapshot_id) for _ in range(3)]


def test_revoked_token_is_refused_after_four_lease_durations(tmp_path):
    result = run_package_script(ISOLATED_SCRIPT, tmp_path, directory=REPOSITORY_ROOT)
    assert result.returncode == 0, result.stderr
    check_one_of(json.loads(result.stdout), [None] * 3)
