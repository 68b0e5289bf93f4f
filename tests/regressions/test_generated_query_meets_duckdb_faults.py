"""Reuse generates no query for which DuckDB returns other rows than for the client's SQL."""

from tests.regressions.reuse_support import open_reuse_checker

SHIPMENTS = """CREATE TABLE shipments AS SELECT range % 1200 AS lane, lane % 5 AS weight,
    lane % 7 AS distance, lane % 4 = 1 AS is_late, 100 + lane % 9 AS price,
    TIMESTAMP '2027-01-01' + to_seconds(range // 10) AS time FROM range(6000)"""
TARIFFS = """CREATE TABLE tariffs AS SELECT range AS tariff, range % 6 AS max_weight,
    range % 4 AS min_distance FROM range(1100)"""
MOVES = "CREATE TABLE moves AS SELECT (range % 2 * 2 - 1)::DOUBLE AS x FROM range(5000)"


def test_semi_and_anti_joins(start_cluster):
    with open_reuse_checker(start_cluster, SHIPMENTS, TARIFFS) as checker:
        for kind in ("SEMI", "ANTI"):
            sql = f"SELECT count(*), min(price) FILTER (is_late) FROM shipments {kind} JOIN tariffs"
            checker.check_recurring_query(
                f"{sql} ON weight < max_weight AND distance > min_distance "
                "AND (lane + tariff) % 2 = 0 WHERE time >= TIMESTAMP '2027-01-01 00:00:02'"
            )
            equality = f"{sql} ON lane = tariff AND max_weight > 2"
            assert checker.check_recurring_query(equality) == "incremental"


def test_filters_that_differ_in_the_sign_of_zero(start_cluster):
    sql = """WITH westbound AS MATERIALIZED (FROM moves WHERE atan2(0.0::DOUBLE, x) > 3)
        SELECT count(*) FROM westbound WHERE atan2({}, x) < -3"""
    with open_reuse_checker(start_cluster, MOVES) as checker:
        for zero in ("-0.0::DOUBLE", "-0e0", "'-0'::DOUBLE", "0e0 * -1", "ceil(-0.5e0)"):
            checker.check_recurring_query(sql.format(zero))
        assert checker.check_recurring_query(sql.format("-0.05::DOUBLE")) == "incremental"
