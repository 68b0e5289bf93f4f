"""`currval` returns the value that a job has taken, whatever other jobs do with other sequences."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from harness import wait_until
from tests.regressions.guard_support import execute, fail_over

SETUP = """CREATE SCHEMA other; CREATE SEQUENCE main.ids; CREATE SEQUENCE other.ids;
    CREATE TABLE orders (id BIGINT DEFAULT nextval('main.ids'), customer VARCHAR);
    CREATE TABLE scans (id BIGINT DEFAULT nextval('other.ids'), total BIGINT);
    CREATE TABLE readings (moment TIMESTAMP DEFAULT now(), total BIGINT
        CHECK (sleep_ms(total) IS NULL))"""
SLOW_WRITES = {
    "statement": lambda cluster: cluster.execute(
        "INSERT INTO scans (total) SELECT count(sleep_ms(2000))"
    ),
    "ingest": lambda cluster: cluster.ingest("readings", pa.table({"total": [2000]}), "append"),
}


@pytest.mark.parametrize("slow_write", SLOW_WRITES)
def test_currval_is_the_last_value_of_its_only_user(cluster, slow_write):
    cluster.execute(SETUP)
    with cluster.connect_writer(autocommit=False) as connection, ThreadPoolExecutor() as executor:
        other_job = executor.submit(SLOW_WRITES[slow_write], cluster)
        ids = []

        def insert_order():
            sql = "INSERT INTO orders (customer) VALUES ('Ada') RETURNING id"
            ids.extend(execute(connection, sql))
            assert execute(connection, "SELECT currval('main.ids')") == ids[-1:]
            connection.rollback()
            return other_job.done()

        wait_until(insert_order, "the other job has ended")
        other_job.result()
    fail_over(cluster)
    assert cluster.execute("SELECT nextval('main.ids')") > ids[-1:]
