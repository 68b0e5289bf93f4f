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


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the checkpoint's vacuum runs out of memory"
)
def test_seals_of_large_documents_keep_the_term(start_cluster):
    cluster = start_cluster(
        *create_arguments("--vacuum-percent=90", engine_memory="128MiB"), seal_interval="1s"
    )
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE documents (id INTEGER, body VARCHAR)")
    session_headers, generator = client.open_session(), random.Random(1)
    for batch_index in range(42):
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
        if not client.is_session_alive(session_headers):
            break
    check_condition(
        client.is_session_alive(session_headers),
        list_log_lines(cluster, "gateway", "the term has ended"),
    )
