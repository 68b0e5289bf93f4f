"""Appends of large values, each far below the memory limit, cause no failover at a seal."""

import contextlib
import random

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from harness import wait_until
from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    list_log_lines,
)
from tests.test_row_groups import get_row_group_sizes

VACUUM_FAILURE = "the sequencer failed: outcome unknown: seal failed: IO Error: Checkpoint failed"
DOCUMENT = "repeat(md5(range::TEXT), 31250)"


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


def test_seals_of_large_documents_keep_the_term(start_cluster):
    term_ends = list_term_ends(start_cluster, "the term has ended", 42, 0)
    check_condition(not term_ends, term_ends)


def test_each_gateway_fails_at_most_once(start_cluster):
    term_ends = list_term_ends(start_cluster, VACUUM_FAILURE, 60, 2)
    assert len(term_ends) <= 2, term_ends


def start_with_documents(start_cluster, column_type, storage_version="v2.0.0"):
    arguments = ["--vacuum-percent=90", f"--storage-version={storage_version}"]
    cluster = start_cluster(*create_arguments(*arguments, engine_memory="64MiB", mounts=1))
    cluster.execute(f"CREATE TABLE documents (body {column_type})")
    return cluster


def insert_documents(cluster, expression, batch_count):
    """Seals each batch of 8 MB, and returns the failures of vacuums."""
    for _ in range(batch_count):
        client = create_gateway_client(cluster)
        client.send_sql(f"INSERT INTO documents SELECT {expression} FROM range(8)")
        cluster.run_cli("seal", check=False)
    return list_log_lines(cluster, "gateway", VACUUM_FAILURE)


def wait_for_vacuum(cluster):
    """Creates three row groups, and waits until a vacuum has merged them."""
    cluster.execute(
        "CREATE OR REPLACE TABLE numbers AS FROM range(300000)",
        "DELETE FROM numbers WHERE range % 4 > 0",
    )

    def is_merged():
        cluster.execute("CREATE OR REPLACE TABLE marker AS SELECT 1")
        return get_row_group_sizes(cluster, "numbers") == [75000]

    wait_until(is_merged, "the row groups are merged", 60)


@pytest.mark.parametrize("storage_version", ["v2.0.0", "v1.0.0"])
def test_vacuum_is_suspended_until_the_documents_are_deleted(start_cluster, storage_version):
    cluster = start_with_documents(start_cluster, "TEXT", storage_version)
    assert not insert_documents(cluster, DOCUMENT, 12)
    assert list_log_lines(cluster, "gateway", "vacuums are suspended, because")
    # The next engine finds the documents only in the file.
    cluster.kill_process(cluster.get_active_gateway())
    for _ in range(3):
        create_gateway_client(cluster).execute("CREATE OR REPLACE TABLE marker AS SELECT 1")
        cluster.seal()
    assert not list_log_lines(cluster, "gateway", VACUUM_FAILURE)
    assert cluster.execute("SELECT count(*) FROM documents") == [(96,)]
    cluster.execute("DELETE FROM documents")
    wait_for_vacuum(cluster)


def test_few_documents_among_short_values_suspend_no_vacuum(start_cluster):
    cluster = start_with_documents(start_cluster, "TEXT")
    cluster.execute("INSERT INTO documents SELECT range::TEXT FROM range(5000)")
    assert not insert_documents(cluster, DOCUMENT, 2)
    wait_for_vacuum(cluster)
    assert not list_log_lines(cluster, "gateway", "vacuums are suspended")


@pytest.mark.parametrize(
    ("column_type", "expression"),
    [("STRUCT(content TEXT)", f"{{content: {DOCUMENT}}}"), ("TEXT[]", f"[{DOCUMENT}]")],
    ids=["struct", "list"],
)
def test_nested_documents_cause_no_failover(start_cluster, column_type, expression):
    cluster = start_with_documents(start_cluster, column_type)
    assert not insert_documents(cluster, expression, 14)
    assert list_log_lines(cluster, "gateway", "vacuums are suspended, because")


def test_documents_that_are_apart_suspend_no_vacuum(start_cluster):
    """The row groups hold more than the memory limit together, but no vector does."""
    cluster = start_with_documents(start_cluster, "STRUCT(content TEXT)")
    for _ in range(12):
        rows = f"SELECT {{content: if(range < 8, {DOCUMENT}, '')}} FROM range(2100)"
        cluster.execute(f"INSERT INTO documents {rows}")
        cluster.seal()
    wait_for_vacuum(cluster)
    assert not list_log_lines(cluster, "gateway", "vacuums are suspended")


@pytest.mark.parametrize(
    "max_failure_count",
    [
        2,
        pytest.param(
            0,
            marks=pytest.mark.xfail(
                strict=True, raises=CheckError, reason="a table without row ids is not examined"
            ),
        ),
    ],
)
def test_failovers_of_unforeseen_merges_are_limited(start_cluster, max_failure_count):
    cluster = start_with_documents(start_cluster, "TEXT")
    cluster.execute("ALTER TABLE documents RENAME body TO rowid")
    failures = insert_documents(cluster, DOCUMENT, 14)
    check_condition(len(failures) <= max_failure_count, failures)
