"""A connection stays usable after an upload has failed for lack of space in `TMPDIR`."""

import pytest

from tests.regressions.outcome_support import check_one_of, run_package_script

# A limit on the size of files fails the spool's write, as a full disk does.
SCRIPT = """
import gc, resource, sys
import duckdb, pagelayer, pyarrow as pa

# A garbage collection would close the result, at a time that the job does not choose.
gc.disable()
small_frame = pa.table({"text": ["a"]})
large_frame = pa.table({"text": ["x" * 100] * 800_000})
connection = pagelayer.connect(sys.argv[1], config={"threads": 2})
resource.setrlimit(resource.RLIMIT_FSIZE, (50 << 20, resource.RLIM_INFINITY))
try:
    connection.execute("INSERT INTO notes FROM large_frame")
    sys.exit("the upload of large_frame has not failed")
except OSError:
    pass
try:
    print(connection.execute("INSERT INTO notes FROM small_frame").fetchall())
except duckdb.Error as error:
    print(type(error).__name__)
"""


def test_small_insert_succeeds_after_the_failure(cluster, tmp_path):
    cluster.execute("CREATE TABLE notes (text VARCHAR)")
    environment = {"TMPDIR": str(tmp_path)}
    result = run_package_script(SCRIPT, cluster.get_writer_config(), environment=environment)
    assert result.returncode == 0, result.stderr
    check_one_of(result.stdout, "[(1,)]\n")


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
