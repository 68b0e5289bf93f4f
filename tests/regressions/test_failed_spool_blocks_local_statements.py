"""A connection stays usable after an upload has failed for lack of space in `TMPDIR`."""

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, run_package_script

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


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the failed upload's local result stays open"
)
def test_small_insert_succeeds_after_the_failure(cluster, tmp_path):
    cluster.execute("CREATE TABLE notes (text VARCHAR)")
    environment = {"TMPDIR": str(tmp_path)}
    result = run_package_script(SCRIPT, cluster.get_writer_config(), environment=environment)
    assert result.returncode == 0, result.stderr
    check_one_of(result.stdout, "[(1,)]\n")
