"""A key that is reused after another `USE` is refused, although it uses the same schemas."""

from tests.regressions.outcome_support import create_schema
from tests.regressions.search_path_support import retry_write, write_with_key


def test_write_to_the_other_schema_is_refused(shared_cluster, table_name):
    with create_schema(shared_cluster) as first, create_schema(shared_cluster) as second:
        for schema in (first, second):
            shared_cluster.execute(
                f"CREATE TABLE {schema}.totals (id INT); CREATE TABLE {schema}.rates AS SELECT 1"
            )
        sql = f"INSERT INTO totals FROM {first}.rates UNION FROM {second}.rates"
        write_with_key(shared_cluster, table_name, f"USE {first}", sql, True)
        assert retry_write(shared_cluster, table_name, f"USE {first}", sql, True)
        assert not retry_write(shared_cluster, table_name, f"USE {second}", sql, True)
        assert shared_cluster.execute(f"FROM {first}.totals") == [(1,)]
