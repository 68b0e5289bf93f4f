"""A script without a session is retried after a conflict, also if it has a temporary table."""

from concurrent.futures import ThreadPoolExecutor

from adbc_driver_manager import Error

from tests.regressions.recover_support import call_gateway

# The sleep makes both transactions insert the key before either commits.
SCRIPT = """
    CREATE TEMPORARY TABLE staged AS SELECT 1 AS id;
    INSERT INTO {table} FROM staged ANTI JOIN {table} USING (id);
    SELECT sleep_ms(4000);
    DROP TABLE staged
"""


def test_both_scripts_succeed(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id INTEGER PRIMARY KEY)")

    def run_script(_):
        return call_gateway(shared_cluster, "/v1/sql", SCRIPT.format(table=table_name))[2]

    with ThreadPoolExecutor(2) as executor:
        replies = list(executor.map(run_script, range(2)))
    assert [reply.get("reason") for reply in replies] == [None, None]
    assert shared_cluster.execute(f"FROM {table_name}") == [(1,)]


def test_constraint_error_leaves_a_new_session_usable(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id INTEGER PRIMARY KEY)")
    script = f"""CREATE TEMPORARY TABLE staged AS SELECT 1 AS id;
        INSERT INTO {table_name} FROM staged;
        SELECT sleep_ms(4000)"""

    def run_script(_):
        """Returns whether the script has committed."""
        with shared_cluster.connect_writer() as connection:
            try:
                connection.execute(script).close()
            except Error as error:
                assert "constraint" in str(error).lower()
                connection.execute("CREATE TEMPORARY TABLE staged (id INTEGER)").close()
                return False
            return True

    with ThreadPoolExecutor(2) as executor:
        assert sorted(executor.map(run_script, range(2))) == [False, True]
