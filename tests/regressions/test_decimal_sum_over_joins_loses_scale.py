"""A decimal sum over joins has its right value."""

from decimal import Decimal

from pagelayer import Reader

from harness.query import QueryClient

TABLES = [
    """CREATE TABLE accounts AS SELECT range % 5 AS nation, range::DECIMAL(15, 2) + 0.25 AS balance
        FROM range(100)""",
    "CREATE TABLE suppliers AS SELECT range % 5 AS nation FROM range(20)",
    "CREATE TABLE nations AS SELECT range AS nation, range % 3 AS region FROM range(5)",
]
TOTAL = """SELECT sum(balance) FROM accounts JOIN suppliers ON accounts.nation = suppliers.nation
    LEFT JOIN nations ON accounts.nation = nations.nation AND nations.nation < -1
    GROUP BY region HAVING count(*) <> 92 OR region IS NOT NULL"""


def test_servers_and_readers(cluster):
    cluster.execute(*TABLES)
    cluster.seal()
    with Reader(cluster.endpoints.mounts[0], cluster.endpoints.database) as reader:
        totals = [cluster.execute(TOTAL)[0][0], reader.execute(TOTAL).fetchall()[0][0]]
    totals.append(Decimal(str(QueryClient(cluster).query_value(TOTAL))))
    assert totals == [19900] * 3
