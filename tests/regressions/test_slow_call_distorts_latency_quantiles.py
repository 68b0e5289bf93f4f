"""One slow query does not move the reported median of hundreds of other queries."""

from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_service_client,
)

MEDIAN_SERIES = 'pagelayer_query_seconds{quantile="0.5"}'
SLOW_QUERY_FACTOR = 4000


def test_median_ignores_one_slow_query(start_cluster):
    cluster = start_cluster(*create_arguments(service_memory="2GiB"))
    cluster.seal()
    client = create_service_client(cluster)
    for _ in range(300):
        client.execute("SELECT 1")
    median_before = cluster.get_metrics("query-0")[MEDIAN_SERIES]
    assert median_before > 0
    client.execute(f"SELECT sleep_ms({round(median_before * SLOW_QUERY_FACTOR * 1000)})")
    median_after = cluster.get_metrics("query-0")[MEDIAN_SERIES]
    check_condition(median_after < 2 * median_before, f"{median_before=}, {median_after=}")
