"""Rows that follow ADD COLUMN or DROP COLUMN keep their own STRUCT and UNION values, also through a
seal that merges the table's row groups."""

import duckdb

from tests.regressions.replay_support import create_arguments

ALTERATIONS = {
    "added": ["ADD COLUMN weight INTEGER"],
    "dropped": ["DROP COLUMN unused"],
    "migrated": ["ADD COLUMN source VARCHAR DEFAULT 'gps'", "ADD COLUMN weight INTEGER"],
}


def test_appends_keep_their_values(start_cluster):
    cluster = start_cluster(*create_arguments(), "--gateway-arg=--vacuum-percent=100")
    columns = "id BIGINT, unused INTEGER, label STRUCT(x BIGINT), choice UNION(n BIGINT, s TEXT)"
    rows = duckdb.sql("SELECT id, {'x': id} AS label FROM range(13000, 23000) t(id)")
    for table, alterations in ALTERATIONS.items():
        cluster.execute(f"CREATE TABLE {table} ({columns})")
        for start, end in [(0, 10000), (10000, 13000)]:
            cluster.execute(f"INSERT INTO {table} (id) FROM range({start}, {end})")
            cluster.seal()
        cluster.execute(*(f"ALTER TABLE {table} {alteration}" for alteration in alterations))
        cluster.ingest(table, rows.to_arrow_table(), mode="append")
        cluster.execute(
            f"INSERT INTO {table} (id, choice) SELECT id, id FROM range(23000, 26000) t(id)"
        )
        query = f"""SELECT count(*) FILTER (label::VARCHAR = {{'x': id}}::VARCHAR),
            count(*) FILTER (choice::VARCHAR = id::VARCHAR) FROM {table}"""
        on_gateway = cluster.execute(query)
        cluster.seal()
        assert (cluster.query(query), on_gateway) == ([(10000, 3000)], [(10000, 3000)]), table
