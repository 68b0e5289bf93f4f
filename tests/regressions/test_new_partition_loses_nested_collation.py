"""A DELETE from a partitioned table removes the rows that a query with its filter returns. So a
table with a collation inside a nested type, which a new partition would lack, stays plain.
"""

import contextlib

import adbc_driver_flightsql.dbapi as flight_sql
import pytest

from tests.regressions.availability_support import create_gateway_client


@pytest.mark.parametrize(
    ("template", "field"),
    [
        ("#", "address"),
        ("{city: #}", "address.city"),
        ("[#]", "address[1]"),
        ("MAP {1: [#]}", "address[1][1]"),
    ],
)
def test_delete_uses_the_collation(shared_cluster, table_name, template, field):
    client = create_gateway_client(shared_cluster)
    definition, value = (template.replace("#", text) for text in ("'' COLLATE nocase", "'Oslo'"))
    client.execute(f"CREATE TABLE {table_name} AS SELECT {definition} AS address LIMIT 0")
    for _ in range(2):
        client.execute(f"INSERT INTO {table_name} SELECT {value}")
        reply = client.send_sql(f"ALTER TABLE {table_name} SET (partition_max_rows = 1)")
        assert ("collation" in (reply.error or "")) == (template != "#"), reply
    rows = f"FROM {table_name} WHERE {field} = 'OSLO'"
    assert client.execute(f"SELECT count(*) {rows}").rows == [(2,)]
    client.execute(f"DELETE {rows}")
    assert client.execute(f"SELECT count(*) FROM {table_name}").rows == [(0,)]


def test_alter_adds_no_nested_collation(shared_cluster, table_name):
    client = create_gateway_client(shared_cluster)
    alter = f"ALTER TABLE {table_name}"
    client.execute(f"CREATE TABLE {table_name} AS SELECT ['Oslo' COLLATE nocase] AS cities")
    client.execute(f"{alter} ALTER cities TYPE VARCHAR[]")
    client.execute(f"{alter} SET (partition_max_rows = 1)")
    change = f"{alter} ALTER cities SET DATA TYPE USING [cities[1] COLLATE nocase]"
    assert "collation" in client.send_sql(change).error
    with shared_cluster.connect_writer(autocommit=False) as writer, writer.cursor() as cursor:
        with pytest.raises(flight_sql.Error, match="collation"):
            cursor.execute(change)
        with contextlib.suppress(flight_sql.Error):
            writer.commit()
    assert client.execute(f"FROM {table_name} WHERE cities[1] = 'OSLO'").rows == []
