"""After `recover` and the load of its saved appends, a sequence repeats no id of those rows."""

import pyarrow as pa
import pytest

from tests.regressions.recover_support import halt_and_recover, trim_log


def ingest_order(cluster):
    [(order_id,)] = cluster.execute("SELECT nextval('order_ids')")
    cluster.ingest("orders", pa.table({"id": [order_id]}), "append")


@pytest.mark.parametrize(
    "is_write_sealed",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="`recover` returns each sequence to the snapshot's counter",
            ),
        ),
    ],
)
def test_ids_stay_unique_after_recover(start_cluster, tmp_path, is_write_sealed):
    cluster = start_cluster(mounts=0)
    cluster.execute("CREATE SEQUENCE order_ids", "CREATE TABLE orders (id BIGINT)")
    trim_log(cluster)
    ingest_order(cluster)
    if is_write_sealed:
        trim_log(cluster)

    for append in halt_and_recover(cluster, tmp_path)["appends"]:
        cluster.run_cli("load", append["table"], tmp_path / append["file"])
    ingest_order(cluster)
    assert cluster.execute("SELECT count(*), count(DISTINCT id) FROM orders") == [(2, 2)]
