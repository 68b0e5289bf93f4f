"""A filter on the date of a TIMESTAMPTZ matches the 25th hour of a day that is computed."""

import pytest

from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.test_date_filter_drops_the_25th_hour import SET_ZONE, list_definitions

SPLIT_BOUND = "split_part('export_2025-11-02', '_', 2)::DATE"
UNCHECKED_BOUND_FAILURE = pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the optimizer stays on for an unevaluated bound"
)


@pytest.mark.parametrize(
    ("source", "bound"),
    [
        ("events", SPLIT_BOUND),
        ("events, range(1)", "DATE '2025-11-02'"),
        pytest.param("events, range(1)", SPLIT_BOUND, marks=UNCHECKED_BOUND_FAILURE),
        pytest.param("events", "list_max([DATE '2025-11-02'])", marks=UNCHECKED_BOUND_FAILURE),
    ],
)
def test_row_in_the_last_hour_matches_its_date(shared_cluster, source, bound):
    with create_schema(shared_cluster) as schema, shared_cluster.connect_writer() as connection:
        shared_cluster.execute(*list_definitions(schema))
        execute(connection, SET_ZONE)
        sql = f"SELECT count(*) FROM {schema}.{source} WHERE time::DATE = {bound}"
        check_one_of(execute(connection, sql), [(1,)])
