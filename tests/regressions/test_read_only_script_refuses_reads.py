"""A READ ONLY transaction accepts each statement that changes no stored object."""

from tests.regressions.availability_support import create_arguments, create_gateway_client
from tests.regressions.outcome_support import check_one_of

STATEMENTS = [
    "FROM query_table('events_' || '2026')",
    "CREATE TEMPORARY SEQUENCE numbers; SELECT nextval('numbers')",
]


def test_reads_and_temporary_objects_are_accepted(start_cluster):
    client = create_gateway_client(start_cluster(*create_arguments()))
    client.execute("CREATE TABLE events_2026 AS SELECT 1 AS id")
    client.execute("CREATE SEQUENCE ids; CREATE VIEW next_id AS SELECT nextval('ids')")
    refused_statements = [
        sql
        for sql in STATEMENTS
        if client.send_sql(f"BEGIN READ ONLY; {sql}; COMMIT", client.open_session()).error
    ]
    check_one_of(refused_statements, [])
