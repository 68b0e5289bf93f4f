"""A job whose open transactions block checkpoints, so that seals use a second engine."""

import random
import time

from pagelayer.writer import IDEMPOTENCY_KEY_OPTION

from bench.freight.records import Write
from bench.freight.systems import GatewaySink
from tests.history import writers

SETUP = ["CREATE TABLE blocker AS SELECT 0::BIGINT AS position"]
# Two to four seals.
HOLD_SECONDS = (6, 12)


def get_job_index(workload):
    return writers.get_mover_index(workload) + 1


def run_blocker(emit, period, endpoints, workload):
    generator, sink, position = random.Random(workload.seed), GatewaySink(endpoints), 0

    def run_transaction(cursor):
        connection = cursor.connection.adbc_connection
        writers.begin_transaction(connection)
        # No write explains a snapshot that has the value of a rollback.
        cursor.execute(f"UPDATE blocker SET position = {'position + 1' if is_commit else -1}")
        time.sleep(max(0, end_time - time.time()))
        if is_commit:
            connection.set_options(**{IDEMPOTENCY_KEY_OPTION: f"blocker-{position}"})
            connection.commit()
        else:
            connection.rollback()

    while True:
        # Changes that need a checkpoint commit meanwhile.
        time.sleep(generator.uniform(3, 9))
        if time.time() > period.end_time:
            return
        is_commit = generator.random() < 0.7
        end_time = min(time.time() + generator.uniform(*HOLD_SECONDS), period.end_time)
        sink.call_with_retries(run_transaction)
        if is_commit:
            position += 1
            times = (end_time, end_time, time.time())
            emit(Write(get_job_index(workload), position, *times, sink.attempt_count))
        sink.close()
