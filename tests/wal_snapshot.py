"""Creates a snapshot with a WAL, which only an import or a restore can do."""

import duckdb


def import_file_with_wal(cluster, directory, checkpointed_sql, storage_version="latest"):
    """Table `b` exists only in the WAL. Returns the snapshot's id."""
    path = directory / "with_wal.duckdb"
    with duckdb.connect(path, config={"storage_compatibility_version": storage_version}) as source:
        source.execute(f"{checkpointed_sql}; CHECKPOINT; PRAGMA disable_checkpoint_on_shutdown")
        source.execute("CREATE TABLE b AS SELECT 3 AS id")
    return cluster.run_cli_json("import", path)["snapshot_id"]
