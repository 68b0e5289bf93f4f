"""A template belongs to the types of its columns, which its SQL does not name (I24)."""

from tests.reuse.checker import open_checker


def test_scan_uses_the_current_order_of_an_enum(reuse_cluster):
    sql = "SELECT hash(grade), count(*) FROM parcels WHERE hash(grade) <> 1 GROUP BY 1"
    with open_checker(reuse_cluster) as checker:
        checker.apply_statements(
            """CREATE TABLE parcels AS
                SELECT ['a', 'a', 'b'][range % 3 + 1]::ENUM('a', 'b') AS grade FROM range(90)"""
        )
        assert checker.check_recurring_query(sql) == "incremental"
        checker.apply_statements("ALTER TABLE parcels ALTER grade TYPE ENUM('b', 'a')")
        assert checker.check_recurring_query(sql) == "incremental"
