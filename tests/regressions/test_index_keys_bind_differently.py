"""An index keeps its keys after a restart, and never halts the database."""

import duckdb
import pytest
from adbc_driver_manager import Error

from harness import wait_until
from tests.regressions.guard_support import EMBEDDED_CONFIG, fail_over

MESSAGES = """CREATE TABLE messages AS SELECT id, sent_at,
    {'sent_at': sent_at}::VARIANT AS payload, '"2027-01-05 20:00:00"'::JSON AS document
    FROM range(3) t(id),
        (SELECT TIMESTAMPTZ '2027-01-05 20:00:00Z' + to_days(id::INT) AS sent_at)"""
ADDRESSES = """CREATE TABLE address (address STRUCT(city VARCHAR));
    CREATE INDEX by_city ON address ((address.city));
    INSERT INTO address VALUES ({'city': 'Oslo'})"""


def test_statement_that_makes_keys_unstable_is_refused(cluster):
    cluster.execute(MESSAGES, ADDRESSES)
    for key in [
        "payload.sent_at::DATE",
        "sent_at::JSON",
        "[sent_at]::JSON",
        "sent_at::VARIANT::VARCHAR",
        "document::TIMESTAMPTZ",
    ]:
        with pytest.raises(Error, match="an index cannot use"):
            cluster.execute(f"CREATE INDEX unstable ON messages (({key}))")
    for column in ["city VARCHAR[]", 'COLUMN "CITY" VARCHAR DEFAULT random()::VARCHAR']:
        with pytest.raises(Error, match="would mean the new column"):
            cluster.execute(f"ALTER TABLE address ADD {column}")
    cluster.execute(
        "CREATE INDEX stable ON messages ((document::VARCHAR), (id + length(current_user)))",
        "ALTER TABLE address ADD COLUMN street VARCHAR",
        "DELETE FROM address; DELETE FROM messages WHERE id = 0",
    )
    fail_over(cluster)
    cluster.seal()
    assert cluster.query("SELECT count(*) FROM duckdb_indexes()") == [(2,)]


@pytest.mark.parametrize("column_type", ["VARCHAR", "VARCHAR[]"])
def test_existing_unstable_indexes_cost_no_write(cluster, tmp_path, column_type):
    with duckdb.connect(tmp_path / "source.duckdb", config=EMBEDDED_CONFIG) as connection:
        connection.execute(
            f"""ATTACH '{tmp_path}/new.duckdb' (STORAGE_VERSION 'latest'); USE new;
            {MESSAGES}; {ADDRESSES}; ALTER TABLE address ADD COLUMN city {column_type};
            SET TimeZone = 'Asia/Tokyo'; CREATE INDEX by_text ON messages ((sent_at::JSON));
            CREATE UNIQUE INDEX by_day ON messages ((payload.sent_at::DATE))"""
        )
    cluster.run_cli("import", tmp_path / "new.duckdb")
    cluster.execute("DELETE FROM messages WHERE id = 0; DELETE FROM address")
    fail_over(cluster)
    with pytest.raises(Error, match="Duplicate key"):
        cluster.execute("INSERT INTO messages FROM messages WHERE id = 1")
    cluster.execute("DELETE FROM messages WHERE id = 1")
    cluster.seal()
    assert cluster.query("SELECT id, (SELECT count(*) FROM address) FROM messages") == [(2, 0)]
    assert cluster.query("SELECT index_name FROM duckdb_indexes()") == [("by_day",)]

    def list_dropped_indexes():
        problems = cluster.get_status()["problems"]
        subjects = [item["subject"] for item in problems if item["code"] == "index_dropped"]
        return sorted(subject.split(".")[-1] for subject in subjects)

    assert wait_until(list_dropped_indexes, "status reports them") == ["by_city", "by_text"]
