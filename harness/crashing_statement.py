"""A statement that crashes DuckDB 2.0.1, on a value that only an import can store."""

import tempfile
from pathlib import Path

import duckdb
import pyarrow as pa

from harness.cluster import Cluster

CRASHING_STATEMENT = "DELETE FROM pings WHERE seen_at < now() - INTERVAL 30 DAY"


def create_crashing_statement(number: int) -> str:
    """Each `number` gives another template, which no earlier crash has quarantined."""
    return CRASHING_STATEMENT.replace("pings", f"pings AS pings_{number}")


def import_crashing_value(cluster: Cluster) -> None:
    """The database must be empty. The timestamp has no value in microseconds."""
    rows = pa.table({"seen_at": pa.array([18 * 10**17], pa.timestamp("ms"))})
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, f"{cluster.endpoints.database}.duckdb")
        with duckdb.connect(path, config={"async_threads": 0}) as connection:
            connection.from_arrow(rows).create("pings")
        cluster.run_cli("import", path)
