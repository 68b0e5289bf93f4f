"""A MERGE, UPDATE or DELETE of a partitioned table evaluates each source and subquery once,
whichever rows a LIMIT chooses. So a MERGE never inserts a row whose key the table has.
"""

from tests.regressions.availability_support import create_arguments, create_gateway_client

SETUP = """
    CREATE TABLE shipments (id BIGINT, note TEXT);
    CREATE TABLE pending AS SELECT 99 - range AS id FROM range(100);
    CREATE TABLE notes AS SELECT range AS id, 'a' AS head, 'b' AS tail FROM range(100);
    CREATE VIEW batch AS FROM pending JOIN notes USING (id) LIMIT 10;
    CREATE MACRO list_batch() AS TABLE FROM batch"""
# A query for only the ids has the other build side, so its LIMIT chooses other rows.
QUERY = "(FROM pending JOIN notes USING (id) LIMIT 10)"
ACTIONS = """WHEN MATCHED THEN UPDATE SET note = head || tail
    WHEN NOT MATCHED THEN INSERT VALUES (source.id, head || tail)"""
SOURCES = [QUERY, "batch", "list_batch()", "query_table('batch')"]
MATCH = "shipments.id = source.id"
WRITES = [
    *(f"MERGE INTO shipments USING {source} AS source ON {MATCH} {ACTIONS}" for source in SOURCES),
    f"WITH source AS {QUERY} MERGE INTO shipments USING source USING (id) {ACTIONS}",
    f"MERGE INTO shipments USING pending JOIN batch source USING (id) ON {MATCH} {ACTIONS}",
    f"MERGE INTO shipments USING (batch source JOIN range(1) ON true) ON {MATCH} {ACTIONS}",
    f"""MERGE INTO shipments USING batch source
        ON {MATCH} AND source.id IN (SELECT id FROM pending) {ACTIONS}""",
    *(
        f"""UPDATE shipments SET note = head || tail FROM {source} AS source
            WHERE {MATCH} AND source.id IN (SELECT id FROM shipments)"""
        for source in SOURCES
    ),
]


def test_write_changes_each_chosen_row_once(start_cluster):
    client = create_gateway_client(start_cluster(*create_arguments()))
    client.execute(SETUP)
    counts = {}
    for write in WRITES:
        client.execute("TRUNCATE shipments")
        for start in (0, 50):
            client.execute(f"INSERT INTO shipments (id) FROM range({start}, {start} + 50)")
            client.execute("ALTER TABLE shipments SET (partition_max_rows = 50)")
        client.execute(write)
        counts[write] = client.execute("SELECT count(*), count(note) FROM shipments").rows
    assert counts == {write: [(100, 10)] for write in WRITES}
