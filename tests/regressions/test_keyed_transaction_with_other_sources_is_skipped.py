"""A key that is reused after another `USE` is refused, although it writes the same table."""

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.search_path_support import retry_write, write_with_key


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the tag covers only the set of read schemas"
)
def test_write_from_the_other_schema_is_refused(shared_cluster, table_name):
    with create_schema(shared_cluster) as first, create_schema(shared_cluster) as second:
        for index, schema in enumerate([first, second]):
            shared_cluster.execute(
                f"CREATE TABLE {schema}.orders AS SELECT {index} AS id",
                f"CREATE TABLE {schema}.rates AS SELECT 1 AS rate",
            )
        shared_cluster.execute(f"CREATE TABLE {first}.totals (id INT)")
        sql = f"INSERT INTO {first}.totals SELECT id FROM orders, {first}.rates a, {second}.rates b"
        write_with_key(shared_cluster, table_name, f"USE {first}", sql, True)
        check_one_of(retry_write(shared_cluster, table_name, f"USE {second}", sql, True), False)
