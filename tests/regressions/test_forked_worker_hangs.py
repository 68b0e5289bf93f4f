"""A connection in a forked worker works or raises an error, also if the parent has connected."""

import pytest

from tests.regressions.outcome_support import (
    WrongOutcomeError,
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


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the driver's runtime does not survive a fork"
)
def test_each_worker_stores_its_row_or_raises_an_error(shared_cluster, table_name):
    result = run_package_script(JOB, shared_cluster.get_writer_config(), table_name)
    assert result.returncode == 0, result.stderr
    unfinished_count = int(result.stdout)
    check_one_of(unfinished_count, 0)
