"""A semi join on inequalities keeps the NULLs of its left input."""

import pytest

JOIN = """SELECT count(*), count(note) FROM shipments SEMI JOIN tariffs
    ON weight < max_weight AND distance > min_distance AND (id + tariff) % 2 = 0"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB's IEJoin drops the NULLs")
def test_nulls_stay_null(cluster):
    cluster.execute(
        """CREATE TABLE shipments AS SELECT range AS id, nullif(id % 4, 0) AS note,
            id % 5 AS weight, id % 7 AS distance FROM range(1200)""",
        """CREATE TABLE tariffs AS SELECT range AS tariff, range % 6 AS max_weight,
            range % 4 AS min_distance FROM range(1100)""",
    )
    assert cluster.execute(JOIN) == [(839, 634)]
