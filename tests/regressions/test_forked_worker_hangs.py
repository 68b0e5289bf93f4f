"""A connection in a forked worker works or raises an error, also if the parent has connected."""

from tests.regressions.outcome_support import (
    check_one_of,
    run_package_script,
)

JOB = """
import multiprocessing, sys, time, pagelayer
config_file, table_name = sys.argv[1:]
def execute(sql):
    with pagelayer.connect(config_file, config={"threads": 2, "async_threads": 1}) as connection:
        connection.execute(sql)
execute(f"CREATE TABLE {table_name} (id INTEGER)")
create_process = multiprocessing.get_context("fork").Process
statements = [f"INSERT INTO {table_name} VALUES ({index})" for index in range(3)]
workers = [create_process(target=execute, args=[sql]) for sql in statements]
for worker in workers:
    worker.start()
deadline = time.monotonic() + 20
for worker in workers:
    worker.join(max(deadline - time.monotonic(), 0))
print(sum(worker.exitcode not in (0, 1) for worker in workers))
for worker in workers:
    worker.kill()
"""


def test_each_worker_stores_its_row_or_raises_an_error(shared_cluster, table_name):
    result = run_package_script(JOB, shared_cluster.get_writer_config(), table_name)
    assert result.returncode == 0, result.stderr
    unfinished_count = int(result.stdout)
    check_one_of(unfinished_count, 0)
    assert result.stderr.count("start method 'spawn'") >= 3


INHERITED_JOB = """
import multiprocessing, sys, pagelayer
def run_worker():
    with writer:
        writer.execute("SELECT 1")
writer = pagelayer.Writer(sys.argv[1], sys.argv[2])
for _ in range(2):
    worker = multiprocessing.get_context("fork").Process(target=run_worker)
    worker.start()
    worker.join(60)
    print(worker.exitcode)
    worker.kill()
    writer.execute("SELECT 1")
"""


def test_inherited_writer_works_only_if_the_parent_has_not_connected(shared_cluster):
    endpoints = shared_cluster.endpoints
    result = run_package_script(INHERITED_JOB, endpoints.flight_uris[0], endpoints.token)
    assert (result.returncode, result.stdout.split()) == (0, ["0", "1"]), result.stderr
