"""After `recover` and the load of its saved appends, a sequence repeats no id of those rows."""

import pyarrow as pa
import pytest

from tests.regressions.availability_support import import_database
from tests.regressions.recover_support import write_and_recover

SEQUENCE_OPTIONS = {"ascending": "", "descending": "INCREMENT -3", "sales.Mixed": "START 500"}
SETUP = "CREATE SCHEMA sales; CREATE TABLE orders (id BIGINT); " + "; ".join(
    f"CREATE SEQUENCE {name} {options}" for name, options in SEQUENCE_OPTIONS.items()
)


def ingest_orders(cluster):
    ids = [cluster.execute(f"SELECT nextval('{name}')")[0][0] for name in SEQUENCE_OPTIONS]
    cluster.ingest("orders", pa.table({"id": ids}), "append")


@pytest.mark.parametrize(
    ("is_write_sealed", "storage_version"), [(True, "latest"), (False, "latest"), (False, "v1.0.0")]
)
def test_ids_stay_unique_after_recover(start_cluster, tmp_path, is_write_sealed, storage_version):
    cluster = start_cluster(mounts=0)
    import_database(cluster, SETUP, f"STORAGE_VERSION '{storage_version}'")
    ingest_orders(cluster)
    _, report = write_and_recover(
        cluster, tmp_path, lambda: ingest_orders(cluster), is_write_sealed
    )
    for append in report["appends"]:
        cluster.run_cli("load", append["table"], tmp_path / append["file"])
    ingest_orders(cluster)
    assert cluster.execute("SELECT count(*), count(DISTINCT id) FROM orders") == [(9, 9)]
