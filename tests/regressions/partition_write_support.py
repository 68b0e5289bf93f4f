"""Compares a write to a table of two partitions with that to a plain table."""

from tests.regressions.outcome_support import check_one_of, try_sql


def check_write_matches_plain_table(cluster, sql):
    """`sql` writes to `shipments (id, note)`, whose ids are 0 to 3."""
    results = []
    for is_partitioned in (False, True):
        cluster.execute(
            "DROP TABLE IF EXISTS shipments",
            "CREATE TABLE shipments AS SELECT range AS id, 'old' AS note FROM range(2)",
        )
        if is_partitioned:
            cluster.execute("ALTER TABLE shipments SET (partition_max_rows = 2)")
        cluster.execute("INSERT INTO shipments VALUES (2, 'old'), (3, 'old')")
        error = try_sql(cluster, sql).get("error")
        assert is_partitioned or error is None, error
        results.append((error, cluster.execute("FROM shipments ORDER BY id")))
    check_one_of(results[1], results[0])
