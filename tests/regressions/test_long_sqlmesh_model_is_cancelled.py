"""The WAL limit does not cancel the long query of an incremental SQLMesh model."""

import subprocess

from tests.regressions.outcome_support import check_outcome
from tests.regressions.test_sqlmesh_publishes_half_of_a_model_run import KINDS, build_model


def test_restatement_succeeds_beside_other_writes(start_cluster, tmp_path):
    cluster = start_cluster(seal_interval="500ms", gateway_arg="--wal-limit=64KiB")
    command, options = build_model(cluster, tmp_path, KINDS[0])
    cluster.execute("UPDATE source SET delay_milliseconds = 15_000")
    cluster.execute("CREATE TABLE positions AS SELECT range AS id, 0 AS step FROM range(10_000)")
    with (
        open(tmp_path / "output", "w") as output,
        subprocess.Popen(command, stdout=output, stderr=output, **options) as process,
    ):
        try:
            while process.poll() is None:
                cluster.execute("UPDATE positions SET step = step + 1")
        finally:
            process.kill()
    check_outcome(process.returncode == 0, (tmp_path / "output").read_text()[-1500:])
