"""The retry of an HTTP write with parameters that release 0.3.0 has committed is a duplicate.

To write the archive again, run this module with `PAGELAYER_BINARY` set to release 0.3.0.
"""

import contextlib

from harness import REPOSITORY_ROOT, Cluster
from tests.format_fixture import archive_killed_cluster, extract_archive
from tests.regressions.guard_support import execute
from tests.regressions.search_path_support import KEY_OPTION
from tests.test_http import send

ARCHIVE_PATH = REPOSITORY_ROOT / "tests/data/http-parameter-keys-0.3.0.tar.gz"
UPDATE = "UPDATE items SET visit_count = visit_count + 1 WHERE "
LONG_NUMBERS = [
    "0.123456789012345",
    "0.12345678901234567",
    "1.2345678901234567e3",
    "12345678901234567890123",
]
# The SQL, and the JSON text of its parameters.
WRITES = [
    (UPDATE + "code IN ?", '["a", "b"]'),
    (UPDATE + "contains(?, code) AND ? AND code <> ?", '["a"], true, "z"'),
    (UPDATE + "tags <> ?", r'["\u00e9","b"]'),
    (UPDATE + "weight < ? OR code = ?", "1.5, null"),
    ("INSERT INTO totals SELECT sum(?) OVER frame FROM items WINDOW frame AS (ORDER BY ?)", "1, 2"),
    *(
        (UPDATE + condition, number)
        for condition in ("weight < ?", "price < ?", "code <> ?", "price > '0' AND price < ?")
        for number in LONG_NUMBERS
    ),
]


def send_write(cluster, index, sql, parameters):
    headers = {"content-type": "application/json", "idempotency-key": f"write-{index}"}
    body = f'{{"sql": "{sql}", "parameters": [{parameters}]}}'
    return send(cluster, "/v1/sql", body, headers)[1]


def commit_window_statement(cluster):
    sql = "INSERT INTO sums SELECT sum(?::BIGINT) OVER frame WINDOW frame AS (ORDER BY ?::BIGINT)"
    with cluster.connect_writer() as connection:
        connection.adbc_connection.set_autocommit(False)
        execute(connection, sql, [1, 1])
        connection.adbc_connection.set_options(**{KEY_OPTION: "commit"})
        connection.adbc_connection.commit()


def test_retry_of_a_commit_with_a_window_clause_is_a_duplicate():
    with contextlib.closing(Cluster(mounts=0)) as cluster:
        extract_archive(ARCHIVE_PATH, cluster.data_directory)
        cluster.start()
        commit_window_statement(cluster)
        assert cluster.execute("FROM sums") == [(1,)]


def test_retry_after_an_upgrade_is_a_duplicate():
    with contextlib.closing(Cluster(mounts=0)) as cluster:
        extract_archive(ARCHIVE_PATH, cluster.data_directory)
        cluster.start()
        replies = {write: send_write(cluster, index, *write) for index, write in enumerate(WRITES)}
        assert [write for write, reply in replies.items() if not reply.get("is_duplicate")] == []
        reply = send_write(cluster, 0, WRITES[0][0], '["a", "c"]')
        assert "different request" in str(reply)


def create_archive():
    with Cluster(seal_interval="1h", mounts=0) as cluster:
        cluster.execute(
            """CREATE TABLE items AS SELECT 0 AS visit_count, 'a' AS code, ['a'] AS tags,
                0.1::DOUBLE AS weight, 0.1::DECIMAL(38, 2) AS price""",
            "CREATE TABLE totals (total BIGINT)",
            "CREATE TABLE sums (total BIGINT)",
        )
        commit_window_statement(cluster)
        for index, write in enumerate(WRITES):
            reply = send_write(cluster, index, *write)
            assert "commit_sequence" in reply, (write, reply)
        cluster.seal()
        archive_killed_cluster(cluster, ARCHIVE_PATH)


if __name__ == "__main__":
    create_archive()
