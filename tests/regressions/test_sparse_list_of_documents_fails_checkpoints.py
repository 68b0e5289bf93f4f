"""Large values in mostly empty lists cause no failover at a checkpoint without a vacuum."""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    list_log_lines,
)

OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=CheckError, reason="a checkpoint holds 2,048 list elements at once"
)
INSERT_BATCH = """INSERT INTO documents
    SELECT uuid(), if(range < 8, [repeat(md5(range::TEXT), 31250)], NULL) FROM range(2048)"""


@pytest.mark.parametrize("storage_version", ["v2.0.0", pytest.param("v1.0.0", marks=OPEN_BUG)])
def test_seals_keep_the_term(start_cluster, storage_version):
    arguments = ["--vacuum-percent=0", f"--storage-version={storage_version}"]
    cluster = start_cluster(*create_arguments(*arguments, engine_memory="32MiB"))
    cluster.execute("CREATE TABLE documents (id UUID PRIMARY KEY, parts TEXT[])")
    for _ in range(8):
        create_gateway_client(cluster).execute(INSERT_BATCH)
        cluster.run_cli("seal", check=False)
        failures = list_log_lines(cluster, "gateway", "Checkpoint failed")
        check_condition(not failures, failures)
