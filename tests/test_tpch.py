"""TPC-H gives the same answers through a mount as on a local file.

Scale factor 1: `TPCH_SCALE_FACTOR=1 make test-python ARGS=tests/test_tpch.py`.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import run_python

SCALE_FACTOR = os.environ.get("TPCH_SCALE_FACTOR", "0.05")
QUERIES_PATH = Path(__file__).parent / "data/tpch_queries.sql"

CREATE_DATABASE = """
import duckdb, pathlib, sys
with duckdb.connect(sys.argv[1]) as connection:
    for path in pathlib.Path(sys.argv[2]).glob("*.parquet"):
        connection.execute(f"CREATE TABLE {path.stem} AS FROM '{path}'")
"""
RUN_QUERIES = """
import duckdb, json, pathlib, sys
connection = duckdb.connect(sys.argv[1], read_only=True)
queries = pathlib.Path(sys.argv[2]).read_text().split(";")[:-1]
answers = [connection.execute(query).fetchall() for query in queries]
print(json.dumps({"version": duckdb.__version__, "answers": answers}, default=str))
"""


@pytest.fixture(scope="module")
def parquet_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("tpch")
    generator = Path(sys.executable).with_name("tpchgen-cli")
    subprocess.run([generator, "parquet", "-q", "-s", SCALE_FACTOR, "-o", directory], check=True)
    return directory


def create_local_file(directory, parquet_directory, duckdb_version=None):
    path = directory / "local.duckdb"
    run_python(CREATE_DATABASE, path, parquet_directory, duckdb_version=duckdb_version)
    return path


def run_queries(path, duckdb_version=None):
    output = json.loads(run_python(RUN_QUERIES, path, QUERIES_PATH, duckdb_version=duckdb_version))
    assert output["version"] == (duckdb_version or "2.0.1")
    assert len(output["answers"]) == 22
    assert all(output["answers"])
    return output["answers"]


def test_tables_loaded_through_adbc(cluster, parquet_directory, tmp_path):
    for path in parquet_directory.glob("*.parquet"):
        file = pq.ParquetFile(path)
        stream = pa.RecordBatchReader.from_batches(file.schema_arrow, file.iter_batches())
        assert cluster.ingest(path.stem, stream, "create") == file.metadata.num_rows
    cluster.seal()
    expected = run_queries(create_local_file(tmp_path, parquet_directory))
    assert run_queries(cluster.endpoints.get_database_path()) == expected


@pytest.mark.parametrize("duckdb_version", [None, "1.5.6"])
def test_imported_file(cluster, parquet_directory, tmp_path, duckdb_version):
    path = create_local_file(tmp_path, parquet_directory, duckdb_version)
    expected = run_queries(path, duckdb_version)
    cluster.run_cli("import", path)
    assert run_queries(cluster.endpoints.get_database_path(), duckdb_version) == expected

    # The gateway's DuckDB 2.0 must keep the file readable for the version that wrote it.
    cluster.execute("CREATE TABLE added AS FROM range(200000)")
    cluster.seal()
    assert run_queries(cluster.endpoints.get_database_path(), duckdb_version) == expected
    assert run_queries(cluster.endpoints.get_database_path()) == run_queries(path)
