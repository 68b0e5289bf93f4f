"""A failed script leaves its session's settings unchanged, so its retry has the same meaning."""

from concurrent.futures import ThreadPoolExecutor

import pagelayer
import pytest
from adbc_driver_manager import Error

from harness import wait_until
from harness.proxy import MultiplexingProxy
from tests.regressions.python_package_support import create_writer

SCRIPT = """
    INSERT INTO scans VALUES (getvariable('step'));
    SET VARIABLE step = getvariable('step') + 1; USE archive; SET TimeZone = 'Asia/Tokyo';
    INSERT INTO totals {query}; USE main
"""
SEQUENCE_QUERY = "FROM duckdb_sequences() WHERE sequence_name = 'attempts' AND last_value > 0"
SETUP = """
    CREATE SCHEMA archive; CREATE TABLE scans (id INT); CREATE TABLE archive.scans (id INT);
    CREATE TABLE archive.totals (total BIGINT); CREATE SEQUENCE archive.attempts
"""


def test_failed_script_leaves_no_settings(cluster):
    cluster.execute(SETUP)
    with create_writer(cluster) as writer:
        writer.execute("SET VARIABLE step = 1")
        query = "SELECT current_schema(), getvariable('step'), current_setting('TimeZone')"
        expected = writer.query(query)
        with pytest.raises(Error, match="bad row"):
            writer.execute(SCRIPT.format(query="SELECT error('bad row')"))
        assert writer.query(query) == expected


def test_script_that_is_retried_after_a_broken_connection_starts_in_its_own_schema(cluster):
    cluster.execute(SETUP)
    uri = cluster.endpoints.flight_uris[cluster.get_active_gateway_index()]
    with (
        MultiplexingProxy([uri]) as proxy,
        pagelayer.Writer(proxy.uri, cluster.endpoints.token) as writer,
    ):
        writer.execute("SET VARIABLE step = 1")
        # Only the first attempt is endless.
        query = """
            SELECT count(*) FROM range(if(getvariable('attempt') = 1, 1000000000000, 1)) t(i)
            WHERE hash(i) % 7 = 0
        """
        script = "SET VARIABLE attempt = nextval('archive.attempts');" + SCRIPT.format(query=query)
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(writer.execute, script)
            wait_until(lambda: cluster.execute(SEQUENCE_QUERY), "the first attempt is endless")
            proxy.drop_connections()
            future.result()
        assert writer.attempt_count > 1
    assert cluster.execute("FROM main.scans") == [(1,)]
    assert cluster.execute("FROM archive.scans") == []
