"""A stored table takes precedence over a Python variable of the same name, in any transaction."""

import pandas as pd
import pytest

from tests.clients.support import connect


@pytest.mark.parametrize("is_case_changed", [True, False])
def test_transaction_reads_the_stored_table(shared_cluster, table_name, is_case_changed):
    schema = table_name.upper()
    orders = pd.DataFrame({"id": [1, 2]})  # noqa: F841
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE SCHEMA {schema}")
        connection.execute(f"USE {schema.lower() if is_case_changed else schema}")
        connection.execute("CREATE TABLE orders AS SELECT 100 AS id; CREATE TABLE archive (id INT)")
        connection.begin()
        connection.execute("INSERT INTO archive FROM orders")
        connection.commit()
        assert connection.execute("FROM archive").fetchall() == [(100,)]
