"""Writes the input of the engine's benchmark `shared_scan`: the first row groups of the largest
tables of the `panels` mix, and the queries of their dashboards."""

import argparse
import json
import time
from pathlib import Path

import duckdb

from bench.panels import data, mix, sql

ROW_COUNT = 2 * 122_880


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--tables", type=int, default=4, dest="table_count")
    arguments = parser.parse_args()
    workload, now = data.PanelWorkload(is_compact=True), time.time()
    jobs = workload.jobs[: arguments.table_count]
    arguments.directory.mkdir(parents=True)
    config: dict[str, str | bool | int | float | list[str]] = {"threads": 2, "async_threads": 0}
    with duckdb.connect(arguments.directory / "panels.duckdb", config=config) as connection:
        for name, table in data.create_small_tables(workload).items():
            connection.from_arrow(table).create(name)
        connection.execute(data.format_schema(workload))
        for job in jobs:
            events = data.EventRange(0, ROW_COUNT, now, 1 / job.rows_per_second)
            query = data.format_events_query(job, events)
            connection.execute(f"INSERT INTO {data.get_table_name(job)} {query}")
    queries = [
        (dashboard.time_zone, sql.create_query(dashboard, index, "duckdb", now).sql)
        for dashboard in mix.create_dashboards(workload)
        if dashboard.job in jobs
        for index in range(len(dashboard.panels))
    ]
    # Any bounds give the same template.
    bounds = {"$1": "TIMESTAMP '2020-01-01'", "$2": "TIMESTAMP '2020-01-02'"}
    for parameter, literal in bounds.items():
        queries = [(zone, text.replace(parameter, literal)) for zone, text in queries]
    (arguments.directory / "queries.json").write_text(json.dumps(queries))


if __name__ == "__main__":
    main()
