"""An index that outgrows the memory limit fails only the writes to indexed tables."""

from harness import wait_until
from tests.regressions.recover_support import call_gateway
from tests.test_outcomes import post_sql
from tests.test_recovery import stop_gateways

LIMIT_OPTION = "--engine-memory-limit="


def format_insert(start, row_count):
    return (
        f"INSERT INTO parcels SELECT sha256(range::TEXT) FROM range({start}, {start + row_count})"
    )


def start_with_tables(start_cluster, limit, definition):
    cluster = start_cluster(
        f"--gateway-arg={LIMIT_OPTION}{limit}", "--gateway-arg=--engine-threads=2", mounts=0
    )
    cluster.execute(f"CREATE TABLE parcels ({definition})", "CREATE TABLE events (id INTEGER)")
    return cluster


def test_insert_that_does_not_fit_fails_alone(start_cluster):
    cluster = start_with_tables(start_cluster, "64MB", "id TEXT PRIMARY KEY")
    gateways = cluster.get_process_names("gateway")
    term_count = cluster.sum_metric("pagelayer_gateway_terms_total", *gateways)
    stored_count = 0
    # The job uses smaller batches after each error.
    for batch_size in [50_000, 10_000, 2000]:
        while stored_count < 3_000_000:
            _, _, reply = call_gateway(cluster, "/v1/sql", format_insert(stored_count, batch_size))
            if "error" in reply:
                break
            stored_count += batch_size
        assert (reply.get("reason"), reply.get("outcome")) == ("resource_exhausted", "not_applied")
        cluster.execute("INSERT INTO events SELECT 1")
    cluster.seal()
    cluster.execute(format_insert(stored_count, 10))
    assert cluster.execute("SELECT count(*) FROM parcels") == [(stored_count + 10,)]
    assert cluster.sum_metric("pagelayer_gateway_terms_total", *gateways) == term_count


def test_log_whose_index_exceeds_the_limit_is_recovered(start_cluster):
    """The lower limit gives the state in which release 0.3.0 halted."""
    cluster = start_with_tables(start_cluster, "1GB", "id TEXT PRIMARY KEY")
    cluster.seal()
    for start in range(0, 700_000, 50_000):
        cluster.execute(format_insert(start, 50_000))
    stop_gateways(cluster)
    command = cluster.get_process("gateway-0")["command"]
    command[command.index(f"{LIMIT_OPTION}1GB")] = f"{LIMIT_OPTION}64MB"
    cluster.restart_process("gateway-0")
    cluster.connect_writer().close()

    def insert_event():
        reply = post_sql(cluster, "INSERT INTO events SELECT 1", idempotency_key="event")
        assert reply.get("reason") != "halted"
        return "error" not in reply

    wait_until(insert_event, "the gateway accepts a write")
    cluster.seal()
    assert cluster.execute("SELECT count(*) FROM parcels") == [(700_000,)]
