"""A MERGE into a partitioned table evaluates its source once, or is refused. It never inserts a row
whose key the table has, whichever rows the source's LIMIT chooses.
"""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
)

ROW_COUNT = 100
SETUP = f"""
    CREATE TABLE shipments AS SELECT range AS id, NULL::TEXT AS note FROM range({ROW_COUNT});
    CREATE TABLE pending AS SELECT {ROW_COUNT} - 1 - range AS id FROM range({ROW_COUNT});
    CREATE TABLE notes AS SELECT range AS id, 'a' AS head, 'b' AS tail FROM range({ROW_COUNT})"""
# A query for only the ids has the other build side, so its LIMIT chooses other rows.
MERGE = """MERGE INTO shipments USING (FROM pending JOIN notes USING (id) LIMIT 10) AS source
    ON shipments.id = source.id WHEN MATCHED THEN UPDATE SET note = head || tail
    WHEN NOT MATCHED THEN INSERT VALUES (source.id, head || tail)"""


@pytest.mark.parametrize(
    "is_partitioned",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=CheckError, reason="the source is evaluated more than once"
            ),
        ),
    ],
)
def test_merge_inserts_no_existing_key(start_cluster, is_partitioned):
    client = create_gateway_client(start_cluster(*create_arguments()))
    client.execute(SETUP)
    if is_partitioned:
        client.execute(f"ALTER TABLE shipments SET (partition_max_rows = {ROW_COUNT})")
    is_refused = client.send_sql(MERGE).reason == "invalid" and is_partitioned
    rows = client.execute("SELECT count(*), count(note) FROM shipments").rows
    check_condition(rows == [(ROW_COUNT, 0 if is_refused else 10)], rows)
