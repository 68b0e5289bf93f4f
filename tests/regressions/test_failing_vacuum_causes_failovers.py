"""Appends of large values, each far below the memory limit, cause no failover at a seal."""

import contextlib
import random

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    list_log_lines,
)

VACUUM_FAILURE = "the sequencer failed: outcome unknown: seal failed: IO Error: Checkpoint failed"


def list_term_ends(start_cluster, text, batch_count, max_count):
    """Appends documents of 1 MB, and stops after over `max_count` log lines with `text`."""
    cluster = start_cluster(
        *create_arguments("--vacuum-percent=90", engine_memory="128MiB"), seal_interval="1s"
    )
    create_gateway_client(cluster).execute("CREATE TABLE documents (id INTEGER, body VARCHAR)")
    generator = random.Random(1)
    for batch_index in range(batch_count):
        with (
            contextlib.suppress(Error),
            cluster.connect_writer() as connection,
            connection.cursor() as cursor,
        ):
            for _ in range(10):
                body = generator.randbytes(2000).hex() * 250
                cursor.adbc_ingest(
                    "documents", pa.table({"id": [batch_index], "body": [body]}), mode="append"
                )
        cluster.run_cli("seal", check=False)
        term_ends = list_log_lines(cluster, "gateway", text)
        if len(term_ends) > max_count:
            break
    return term_ends


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the checkpoint's vacuum runs out of memory"
)
def test_seals_of_large_documents_keep_the_term(start_cluster):
    term_ends = list_term_ends(start_cluster, "the term has ended", 42, 0)
    check_condition(not term_ends, term_ends)


def test_each_gateway_fails_at_most_once(start_cluster):
    term_ends = list_term_ends(start_cluster, VACUUM_FAILURE, 60, 2)
    assert len(term_ends) <= 2, term_ends
