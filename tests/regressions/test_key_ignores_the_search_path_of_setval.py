"""A key that is reused after another `USE` is refused if `setval` names another sequence."""

import pytest

from tests.regressions.outcome_support import check_one_of, create_schema
from tests.regressions.search_path_support import retry_write, write_with_key


@pytest.mark.parametrize("is_in_main", [True, False])
def test_call_in_another_schema_is_refused(shared_cluster, table_name, is_in_main):
    with create_schema(shared_cluster) as first, create_schema(shared_cluster) as second:
        for schema in [first, second, *["main"] * is_in_main]:
            shared_cluster.execute(f"CREATE SEQUENCE {schema}.{table_name}")
        shared_cluster.execute(f"CREATE TABLE {first}.resets (id INTEGER)")
        sql = f"SELECT setval('{table_name}', 900); INSERT INTO {first}.resets SELECT 1"
        write_with_key(shared_cluster, table_name, f"USE {first}", sql, False)
        is_accepted = retry_write(shared_cluster, table_name, f"USE {second}", sql, False)
        assert shared_cluster.execute(f"SELECT nextval('{second}.{table_name}')") == [(1,)]
        check_one_of(is_accepted, False)
