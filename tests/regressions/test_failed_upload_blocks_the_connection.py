"""A connection stays usable after an upload's temporary file could not be written."""

import pytest

from tests.regressions.outcome_support import run_package_script

JOB = """
import resource, signal, sys, numpy, pandas, pagelayer
config_file, table_name, limit_bytes = sys.argv[1:]
frame = pandas.DataFrame({"id": numpy.arange(9_000_000)})
connection = pagelayer.connect(config_file, config={"threads": 2, "async_threads": 1})
connection.execute(f"CREATE TABLE {table_name} (id BIGINT)")
signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
resource.setrlimit(resource.RLIMIT_FSIZE, (int(limit_bytes), resource.RLIM_INFINITY))
try:
    connection.execute(f"INSERT INTO {table_name} FROM frame")
except OSError:
    connection.execute(f"INSERT INTO {table_name} FROM frame LIMIT 2")
"""


# Beyond 32 MiB, another thread writes the file during the upload.
@pytest.mark.parametrize("limit_bytes", [1 << 20, 40 << 20])
def test_error_handler_can_insert_fewer_rows(shared_cluster, table_name, limit_bytes):
    result = run_package_script(JOB, shared_cluster.get_writer_config(), table_name, limit_bytes)
    assert result.returncode == 0, result.stderr
    assert shared_cluster.execute(f"FROM {table_name}") == [(0,), (1,)]
