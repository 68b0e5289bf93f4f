"""After `recover`, a sequence repeats no value that a checkpointed commit has used."""

from tests.regressions.recover_support import write_and_recover

NAMES = ["order_id", "invoice_id", "parcel_id"]


def test_value_is_not_repeated(start_cluster, tmp_path):
    cluster = start_cluster(mounts=0)
    cluster.execute("CREATE TABLE orders AS SELECT 'accepted' AS note")
    cluster.execute(*(f"CREATE SEQUENCE {name}" for name in NAMES))

    def add_columns():
        for name in NAMES:
            cluster.execute(
                f"ALTER TABLE orders ADD COLUMN {name} BIGINT DEFAULT nextval('{name}')"
            )
        assert cluster.execute("SELECT * EXCLUDE (note) FROM orders") == [(1, 1, 1)]

    write_and_recover(cluster, tmp_path, add_columns, is_write_sealed=False)
    values = [cluster.execute(f"SELECT nextval('{name}')")[0][0] for name in NAMES]
    assert values == [2, 2, 2]
