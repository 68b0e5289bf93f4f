"""A `SharedReader` keeps working if the garbage collector closes its connections."""

from tests.regressions.outcome_support import (
    check_one_of,
    run_package_script,
)

# Each request allocates one more object, so that a collection starts at each point of `connect`.
JOB = """
import gc, os, sys, threading, traceback, pagelayer
from pagelayer.sqlalchemy import create_shared_engine
from sqlalchemy import text
REQUEST_COUNT, STALL_SECONDS = 1500, 5
completed_count = 0
def serve_requests(engine):
    global completed_count
    for object_count in range(REQUEST_COUNT):
        gc.collect(1)
        connection = engine.connect()
        connection.execute(text(sys.argv[2])).scalar()
        del connection
        request = [[index] for index in range(object_count)]
        with engine.connect() as connection:
            connection.execute(text(sys.argv[2])).scalar()
        del request
        completed_count += 1
shared = pagelayer.SharedReader(sys.argv[1], "freight", config={"threads": 1})
thread = threading.Thread(target=serve_requests, args=[create_shared_engine(shared)], daemon=True)
thread.start()
stack = []
while thread.is_alive() and stack.count("release_connection") == 0:
    previous_count = completed_count
    thread.join(STALL_SECONDS)
    if completed_count == previous_count and (frame := sys._current_frames().get(thread.ident)):
        stack = [entry.name for entry in traceback.extract_stack(frame)]
print(stack if thread.is_alive() else "completed", flush=True)
# A normal exit would close connections, and wait for the same lock.
os._exit(0 if thread.is_alive() or completed_count == REQUEST_COUNT else 1)
"""


def test_requests_that_drop_their_connections_complete(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} AS FROM range(1000)")
    shared_cluster.seal()
    sql = f"SELECT count(*) FROM {table_name}"
    result = run_package_script(JOB, shared_cluster.endpoints.mounts[0], sql)
    assert result.returncode == 0, result.stderr
    check_one_of(result.stdout.strip(), "completed")
