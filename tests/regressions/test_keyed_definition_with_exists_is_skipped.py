"""A key that is reused after another USE is refused, also if the definition has the word EXISTS."""

import pytest

from tests.regressions.availability_support import check_condition
from tests.regressions.search_path_support import retry_write, write_with_key


@pytest.mark.parametrize("option", ["", "IF NOT EXISTS"])
def test_write_to_another_schema_is_refused(shared_cluster, table_name, option):
    first, second = f"{table_name}_a", f"{table_name}_b"
    for schema in first, second:
        shared_cluster.execute(
            f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.rates AS SELECT 1 id"
        )
    sql = f"""CREATE TABLE {option} totals AS
        FROM {first}.rates UNION FROM {second}.rates WHERE EXISTS (SELECT 1)"""
    write_with_key(shared_cluster, table_name, f"USE {first}", sql, True)
    is_accepted = retry_write(shared_cluster, table_name, f"USE {second}", sql, True)
    check_condition(not is_accepted, "the commit is acknowledged as a duplicate")
    if option:
        assert retry_write(shared_cluster, table_name, f"USE {first}", sql, True)
