"""A stored macro that casts a CSV column stores DuckDB's values, or is refused."""

import contextlib

import duckdb
import pytest

from tests.clients.support import LOCAL_CONFIG, connect
from tests.regressions.outcome_support import (
    check_one_of,
    create_schema,
)


def load_invoices(connection, schema, path):
    connection.execute(f"CREATE MACRO {schema}.as_code(x) AS x::VARCHAR")
    connection.execute(f"CREATE MACRO {schema}.as_money(x) AS x::DECIMAL(30, 2)")
    connection.execute(f"""CREATE TABLE {schema}.invoices AS
        SELECT {schema}.as_code(country), {schema}.as_money(amount) FROM '{path}'""")
    return connection.execute(f"SELECT COLUMNS(*)::VARCHAR FROM {schema}.invoices").fetchall()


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


@pytest.mark.parametrize(
    "query",
    [
        "SELECT as_code(x := country) FROM '{}'",
        "SELECT country.as_code() FROM '{}'",
        "SELECT second_code(1, country) FROM '{}'",
        "SELECT keep(country)::VARCHAR FROM '{}'",
        "SELECT as_code(country) FROM (FROM '{}')",
    ],
)
def test_indirect_cast_gets_the_text_of_the_file(shared_cluster, tmp_path, query):
    path = tmp_path / "norway.csv"
    path.write_text("country\nNO\nNO\n")
    macros = """CREATE MACRO as_code(x) AS x::VARCHAR; CREATE MACRO keep(x) AS x;
        CREATE MACRO second_code(a, b) AS as_code(keep(b))"""
    with duckdb.connect(config=LOCAL_CONFIG) as reference:
        expected = reference.execute(macros).execute(query.format(path)).fetchall()
    assert expected == [("NO",), ("NO",)]
    with create_schema(shared_cluster) as schema, connect(shared_cluster) as connection:
        connection.execute(f"USE {schema}; {macros}")
        with contextlib.suppress(duckdb.NotImplementedException):
            check_one_of(connection.execute(query.format(path)).fetchall(), expected)
