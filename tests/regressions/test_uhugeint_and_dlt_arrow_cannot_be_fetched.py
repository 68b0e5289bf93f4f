"""`pagelayer.connect` returns UHUGEINT values, and Arrow tables to dlt, as DuckDB does."""

import duckdb
import pytest

from harness.tools import get_client_environment
from tests.clients.support import LOCAL_CONFIG, connect
from tests.regressions.outcome_support import (
    check_one_of,
    run_package_script,
)

PIPELINE = """
import sys, dlt, pagelayer
connection = pagelayer.connect(sys.argv[1], config={"threads": 2})
destination = dlt.destinations.duckdb(connection)
pipeline = dlt.pipeline("customers", destination=destination, dataset_name="crm")
pipeline.run([{"id": 1, "name": "Ada"}, {"id": 2, "name": "Lin"}], table_name="customers")
try:
    customers = pipeline.dataset().customers
    print(customers.arrow().num_rows, [table.num_rows for table in customers.iter_arrow(1)])
except AttributeError as error:
    print(error)
"""


@pytest.mark.parametrize(
    "value", ["key", "[key, NULL]", "{a: key}", "MAP {key: [key]}", "array_value(key)"]
)
def test_uhugeint_is_fetched(shared_cluster, table_name, value):
    keys = f"(md5_number('RTM')), (0::UHUGEINT), ('{2**128 - 1}'::UHUGEINT)"
    sql = f"SELECT {value} AS value FROM (VALUES {keys}) t(key) UNION ALL SELECT NULL"
    with duckdb.connect(config=LOCAL_CONFIG) as reference:
        expected = reference.execute(sql).fetchall()
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS {sql}")
        try:
            actual = connection.execute(f"FROM {table_name}").fetchall()
        except duckdb.Error as error:
            actual = error
    check_one_of(actual, expected)


def test_dlt_dataset_returns_an_arrow_table(cluster, tmp_path):
    environment = {**get_client_environment("dlt"), "DLT_DATA_DIR": str(tmp_path)}
    result = run_package_script(
        PIPELINE, cluster.get_writer_config(), environment=environment, directory=tmp_path
    )
    assert result.returncode == 0, result.stderr
    check_one_of(result.stdout.strip(), "2 [1, 1]")
