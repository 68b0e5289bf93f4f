"""Embedded DuckDB with several row group sizes. journal/measurements-0.1.0.md has the method.

Run it as `python -m bench.row_group_sizes`. It prints one JSON line for each size.
"""

import argparse
import json
import statistics
import tempfile
from functools import partial
from pathlib import Path

import duckdb

from bench.measure import time_call
from bench.row_groups import create_batch

ROW_GROUP_SIZES = [122_880, 491_520, 983_040]
# Ten seconds of ingest.
APPEND_ROW_COUNT = 1_500_000
METADATA_PART_BYTES = 4096
METADATA_SQL = "SELECT sum(total_blocks - free_blocks) FROM pragma_metadata_info('d')"


def measure_size(path: Path, row_group_size: int, append_count: int) -> dict[str, float]:
    with duckdb.connect(config={"checkpoint_threshold": "1TB", "threads": 8}) as connection:
        connection.execute("SET enable_progress_bar = false")
        connection.execute(f"ATTACH '{path}' AS d (ROW_GROUP_SIZE {row_group_size})")
        append_seconds = []
        for index in range(append_count):
            connection.register("batch", create_batch(index, APPEND_ROW_COUNT))
            connection.execute("CREATE TABLE IF NOT EXISTS d.t AS FROM batch LIMIT 0")
            sql = "INSERT INTO d.t FROM batch; CHECKPOINT d"
            append_seconds.append(time_call(partial(connection.execute, sql)))
        ((part_count,),) = connection.execute(METADATA_SQL).fetchall()
        connection.execute("DETACH d")
        first_id = append_count * APPEND_ROW_COUNT - APPEND_ROW_COUNT // 10
        sql = f"""ATTACH '{path}' AS d (READ_ONLY);
            SELECT sum(v0) FROM d.t WHERE id >= {first_id}; DETACH d"""
        refresh_seconds = [time_call(partial(connection.execute, sql)) for _ in range(21)]
    return {
        "row_group_size": row_group_size,
        "append_and_checkpoint_seconds": round(statistics.median(append_seconds), 2),
        "refresh_ms": round(statistics.median(refresh_seconds) * 1000, 1),
        "metadata_bytes": part_count * METADATA_PART_BYTES,
        "file_bytes": path.stat().st_size,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--appends", type=int, default=12)
    arguments = parser.parse_args()
    for row_group_size in ROW_GROUP_SIZES:
        with tempfile.TemporaryDirectory() as directory:
            result = measure_size(Path(directory, "d.duckdb"), row_group_size, arguments.appends)
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
