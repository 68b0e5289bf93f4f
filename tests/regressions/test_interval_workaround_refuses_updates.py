"""Valid updates of a table that a foreign key references are accepted."""

import pytest

from tests.regressions.guard_support import execute

LIMITED = "INTERVAL DEFAULT INTERVAL 1 MONTH CHECK (value <= INTERVAL 1 MONTH)"
CASES = {
    "enum": ("ENUM('CRON', 'INTERVAL')", "UPDATE {} SET value = 'CRON'", None),
    "check": (LIMITED, "UPDATE {} SET value = INTERVAL 1 DAY WHERE id = 1", None),
    "new_row": (LIMITED, "INSERT OR REPLACE INTO {} VALUES (2, 'b', INTERVAL 1 DAY)", None),
    "other_column": (LIMITED, "UPDATE {} SET name = ? WHERE id IN (SELECT unnest(?))", ("b", [1])),
}


@pytest.mark.parametrize("is_referenced", [True, False], ids=["referenced", "control"])
@pytest.mark.parametrize("case", CASES)
def test_update_succeeds(shared_cluster, table_name, case, is_referenced):
    column_type, sql, parameters = CASES[case]
    shared_cluster.execute(
        f"CREATE TABLE {table_name} (id INT PRIMARY KEY, name TEXT, value {column_type})",
        f"INSERT INTO {table_name} (id) VALUES (1)",
    )
    if is_referenced:
        shared_cluster.execute(
            f"CREATE TABLE {table_name}_child (id INT REFERENCES {table_name} (id))"
        )
    with shared_cluster.connect_writer() as connection:
        execute(connection, sql.format(table_name), parameters)
