"""A stored macro that casts a CSV column stores DuckDB's values, or is refused."""

import contextlib

import duckdb
import pytest

from tests.clients.support import LOCAL_CONFIG, connect
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    create_schema,
)


def load_invoices(connection, schema, path):
    connection.execute(f"CREATE MACRO {schema}.as_code(x) AS x::VARCHAR")
    connection.execute(f"CREATE MACRO {schema}.as_money(x) AS x::DECIMAL(30, 2)")
    connection.execute(f"""CREATE TABLE {schema}.invoices AS
        SELECT {schema}.as_code(country), {schema}.as_money(amount) FROM '{path}'""")
    return connection.execute(f"SELECT COLUMNS(*)::VARCHAR FROM {schema}.invoices").fetchall()


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="casts inside macros are not seen")
def test_macro_gets_the_text_of_the_file(shared_cluster, tmp_path):
    path = tmp_path / "norway.csv"
    path.write_text("country,amount\nNO,1.005\nNO,12345678901234567.25\n")
    with duckdb.connect(config=LOCAL_CONFIG) as reference:
        expected = load_invoices(reference, "main", path)
    with (
        create_schema(shared_cluster) as schema,
        connect(shared_cluster) as connection,
        contextlib.suppress(duckdb.NotImplementedException),
    ):
        check_one_of(load_invoices(connection, schema, path), expected)
