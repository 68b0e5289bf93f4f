"""In a subquery of a write to a partitioned table, `table.*` has only that table's columns."""

from tests.regressions.availability_support import create_arguments
from tests.regressions.partition_write_support import check_write_matches_plain_table


def test_star_in_a_subquery(start_cluster):
    sql = "UPDATE shipments SET note = (SELECT to_json(stored) FROM (SELECT shipments.*) AS stored)"
    check_write_matches_plain_table(start_cluster(*create_arguments()), sql)
