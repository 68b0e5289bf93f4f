"""Times a large fetch, file loads and an import beside their references, in one short run.

It prints one JSON line of seconds. `results`, `loading`, `connect` and `transfers` have more cases.
"""

import argparse
import contextlib
import json
import os
from collections.abc import Iterator
from functools import partial

import duckdb
import pagelayer

from bench import connect, loading, results, transfers
from bench.measure import time_call
from harness import Cluster

Figure = tuple[str, object]
# The first repetition also pays for new processes and new memory.
REPEAT_COUNT = 2


def measure_fetches(cluster: Cluster, row_count: int, is_old_release: bool) -> Iterator[Figure]:
    cluster.execute(results.CREATE_TABLE.format(row_count=row_count))
    cluster.seal()
    with contextlib.ExitStack() as stack:
        fetchers = results.create_reference_fetchers(cluster, stack)
        cursor = stack.enter_context(stack.enter_context(cluster.connect_writer()).cursor())
        fetchers["gateway_flight"] = partial(results.fetch_arrow, cursor)
        if not is_old_release:
            all_fetchers = results.create_fetchers(cluster, stack)
            fetchers |= {key: all_fetchers[key] for key in ["service_flight", "service_http_arrow"]}
        for name, fetch in fetchers.items():
            measure = partial(results.measure_milliseconds, fetch, results.LARGE_QUERY, row_count)
            yield name, [round(measure() / 1000, 2) for _ in range(REPEAT_COUNT)]


def measure_loads(cluster: Cluster, row_count: int, is_old_release: bool) -> Iterator[Figure]:
    """Each figure is a pair: pagelayer's seconds, and embedded DuckDB's."""
    with duckdb.connect(cluster.directory / "reference.duckdb") as reference:
        for file_format, repeat_count in [("csv", 1), ("parquet", REPEAT_COUNT)]:
            path = loading.write_file(cluster.directory, file_format, row_count)
            seconds = loading.compare_large_load(cluster, reference, path, False, repeat_count)
            yield f"load_{file_format}", list(zip(*seconds.values(), strict=True))
    if is_old_release:
        return
    statement, pairs = connect.LOAD_STATEMENTS[0].format(path), []
    for _ in range(REPEAT_COUNT):
        actual = connect.load_file(pagelayer.connect, cluster.get_writer_config(), statement)
        cluster.seal()
        expected = connect.load_with_duckdb(cluster.directory / "reference.duckdb", statement)
        assert actual[2] == expected[2]
        pairs.append((actual[0], expected[0]))
    yield "connect_parquet", pairs


def measure_import(cluster: Cluster, mebibytes: int) -> Iterator[Figure]:
    source, copy = cluster.directory / "source.duckdb", cluster.directory / "export.duckdb"
    transfers.create_file(source, mebibytes)
    yield "copy", transfers.measure_copies(source, 1, True)["seconds"]
    yield "three_copies", transfers.measure_copies(source, 3, True)["seconds"]
    yield "import", round(time_call(lambda: cluster.run_cli("import", source)), 2)
    cluster.run_cli("export", "latest", copy)
    transfers.measure_command("cmp", source, copy)
    os.unlink(source)
    os.unlink(copy)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=5_000_000)
    parser.add_argument("--mebibytes", type=int, default=1024, help="of the imported file")
    arguments = parser.parse_args()
    with Cluster(mounts=1, retention="1s") as cluster:
        # Release 0.1.0 has neither a query service nor `pagelayer.connect`.
        is_old_release = not cluster.get_process_names("query")
        figures = dict(measure_import(cluster, arguments.mebibytes))
        figures.update(measure_fetches(cluster, arguments.rows, is_old_release))
        figures.update(measure_loads(cluster, arguments.rows, is_old_release))
    print(json.dumps(figures, separators=(",", ":")))
