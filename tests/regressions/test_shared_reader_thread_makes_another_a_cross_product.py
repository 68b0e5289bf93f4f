"""One thread's query on a `SharedReader` does not take the filter pushdown from another thread."""

import threading
from concurrent.futures import ThreadPoolExecutor

from pagelayer import SharedReader

from tests.regressions.outcome_support import check_outcome, create_schema

CONFIG = {"threads": 2, "autoinstall_known_extensions": False}
TIMEOUT_SECONDS = 60
DAY_QUERY = """SELECT current_setting('disabled_optimizers'), count(*) FROM orders
    WHERE time::DATE = '2025-06-10'"""


def check_keeps_pushdown(cluster, condition):
    has_started, may_end = threading.Event(), threading.Event()

    def wait_for_release(value):
        has_started.set()
        may_end.wait(TIMEOUT_SECONDS)
        return value

    with create_schema(cluster) as schema:
        cluster.execute(
            f"CREATE TABLE {schema}.orders AS SELECT TIMESTAMPTZ '2025-06-10 12:00:00Z' AS time"
        )
        snapshot_id, endpoints = cluster.seal(), cluster.endpoints
        with (
            SharedReader(endpoints.mounts[0], endpoints.database, CONFIG) as shared,
            shared.connect(snapshot_id) as slow_reader,
            shared.connect(snapshot_id) as reader,
            ThreadPoolExecutor(1) as executor,
        ):
            for item in (slow_reader, reader):
                item.execute(f"SET TimeZone = 'America/New_York'; USE {schema}")
            slow_reader.connection.create_function("wait", wait_for_release, ["BIGINT"], "BIGINT")
            sql = f"SELECT wait(count(*) FILTER ({condition})) FROM orders"
            future = executor.submit(lambda: slow_reader.execute(sql).fetchall())
            try:
                assert has_started.wait(TIMEOUT_SECONDS)
                [(disabled_names, row_count)] = reader.execute(DAY_QUERY).fetchall()
            finally:
                may_end.set()
            assert (row_count, future.result()) == (1, [(1,)])
    # Without it, a join in WHERE beside `IN (SELECT ...)` is a cross product.
    check_outcome("filter_pushdown" not in disabled_names, disabled_names)


def test_date_filter_beside_a_truncation(shared_cluster):
    check_keeps_pushdown(shared_cluster, "date_trunc('month', time) = '2025-06-01'")


def test_date_filter_beside_another_query(shared_cluster):
    check_keeps_pushdown(shared_cluster, "month(time) = 6")
