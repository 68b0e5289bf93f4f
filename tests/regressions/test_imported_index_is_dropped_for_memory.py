"""An import keeps a valid UNIQUE index, also one that the gateway lacks the memory to build."""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    import_database,
)

OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=CheckError, reason="a valid index is dropped before its rebuild fails"
)
SETUP = """CREATE TABLE readings AS SELECT hash(range) AS id,
        TIMESTAMP '2020-01-01' + to_seconds(range) AS read_at FROM range(3000000);
    CREATE UNIQUE INDEX by_period ON readings (id, date_trunc('{part}', read_at))"""


@pytest.mark.parametrize(
    ("storage_version", "part"),
    [("v2.0.0", "day"), ("v1.5.0", "hour"), pytest.param("v1.5.0", "day", marks=OPEN_BUG)],
)
def test_imported_table_accepts_a_row(start_cluster, storage_version, part):
    cluster = start_cluster(*create_arguments(engine_memory="32MiB"))
    import_database(cluster, SETUP.format(part=part), f"STORAGE_VERSION '{storage_version}'")
    arguments = ["sql", "INSERT INTO readings VALUES (1, '2021-01-01')"]
    result = cluster.run_cli(*arguments, check=False)
    check_condition(result.returncode == 0, result.stderr)
    assert "Duplicate key" in cluster.run_cli(*arguments, check=False).stderr
