"""`pagelayer sql` refuses a script with two transactions, with the cause and the remedy."""


def test_script_with_a_query_after_its_commit(shared_cluster, table_name):
    script = f"BEGIN; CREATE TABLE {table_name} AS SELECT 1 AS id; COMMIT; FROM {table_name}"
    message = shared_cluster.run_cli("sql", script, check=False).stderr
    assert "`pagelayer sql` always adds a key" in message
    assert "send each in its own request" in message
    assert shared_cluster.execute(f"FROM duckdb_tables() WHERE table_name = '{table_name}'") == []
