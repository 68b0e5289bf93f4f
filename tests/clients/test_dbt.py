"""dbt-duckdb on a cluster, against the same project on a local file."""

from concurrent.futures import ThreadPoolExecutor

import duckdb

from harness import dbt_project
from tests.clients.support import LOCAL_CONFIG, connect

ROW_COUNT = 2000
PARTITIONED_TABLES = ["raw.scans", "marts.parcel_history"] + [
    f"marts.{name}" for name in dbt_project.INCREMENTAL_MODELS
]


def test_builds_equal_local_builds_also_on_partitioned_tables(cluster, tmp_path):
    local_path = tmp_path / "local.duckdb"
    target = dbt_project.get_cluster_target(cluster.endpoints.database, cluster.get_writer_config())
    projects = [
        dbt_project.create_project(tmp_path / "local", {"path": str(local_path)}),
        dbt_project.create_project(tmp_path / "cluster", target),
    ]
    with connect(cluster) as connection, ThreadPoolExecutor() as pool:
        for build_index in range(2):
            dbt_project.add_scans(connection, build_index, ROW_COUNT)
            with duckdb.connect(local_path, config=LOCAL_CONFIG) as local:
                dbt_project.add_scans(local, build_index, ROW_COUNT)
            list(pool.map(dbt_project.build_project, projects, [build_index] * 2))
            with (
                duckdb.connect(local_path, config=LOCAL_CONFIG) as local,
                cluster.connect_reader(cluster.seal()) as reader,
            ):
                assert dbt_project.read_digests(reader) == dbt_project.read_digests(local)
            if build_index == 0:
                for name in [*PARTITIONED_TABLES, "marts.days"]:
                    connection.execute(f"ALTER TABLE {name} SET (partition_max_rows = 1000)")
    view_names = cluster.query("SELECT schema_name || '.' || view_name FROM duckdb_views()")
    assert {name for (name,) in view_names} >= set(PARTITIONED_TABLES)
