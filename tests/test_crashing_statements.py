"""A statement that has killed the engine is refused, so that it causes one failover."""

import pytest
from adbc_driver_manager import ProgrammingError

from harness.crashing_statement import CRASHING_STATEMENT, import_crashing_value


def count_terms(cluster):
    gateways = cluster.get_process_names("gateway")
    return cluster.sum_metric("pagelayer_gateway_terms_total", *gateways)


def test_crashing_statement_gets_a_final_error_from_every_gateway(cluster):
    import_crashing_value(cluster)
    cluster.run_cli("sql", "CREATE TABLE events (id BIGINT)")
    term_count = count_terms(cluster)
    result = cluster.run_cli("sql", CRASHING_STATEMENT, check=False)
    assert "has crashed the engine" in result.stderr
    assert "INTERNAL Error" in result.stderr
    for gateway_index in range(len(cluster.endpoints.flight_uris)):
        with (
            cluster.endpoints.connect_writer(gateway_index) as connection,
            connection.cursor() as cursor,
            pytest.raises(ProgrammingError, match="has crashed the engine"),
        ):
            cursor.execute(CRASHING_STATEMENT)
    cluster.execute("INSERT INTO events VALUES (1)")
    assert count_terms(cluster) == term_count + 1

    cluster.kill_process(cluster.get_active_gateway())
    assert "has crashed" in cluster.run_cli("sql", CRASHING_STATEMENT, check=False).stderr
    query = "SELECT (SELECT count(*) FROM pings), (SELECT count(*) FROM events)"
    assert cluster.query(query, cluster.seal()) == [(1, 1)]
