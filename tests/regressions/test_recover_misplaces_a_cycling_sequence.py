"""After `recover`, a sequence with CYCLE continues after its last value."""

from tests.regressions.recover_support import write_and_recover


def test_sequence_continues_after_it_has_wrapped(start_cluster, tmp_path):
    cluster = start_cluster(mounts=0)
    cluster.execute("CREATE SEQUENCE tickets START 8 MAXVALUE 10 CYCLE")

    def take_value():
        return cluster.execute("SELECT nextval('tickets')")[0][0]

    values, _ = write_and_recover(
        cluster, tmp_path, lambda: [take_value() for _ in range(5)], is_write_sealed=False
    )
    assert (values, take_value()) == ([8, 9, 10, 1, 2], 3)
    # The gateway that has the counters starts another term at the same snapshot.
    [engine] = [
        process
        for process in cluster.get_process_tree("gateway-0")
        if process.name() == "pagelayer-engine"
    ][:1]
    engine.kill()
    cluster.run_cli("sql", "SELECT 1")
    assert take_value() == 4
