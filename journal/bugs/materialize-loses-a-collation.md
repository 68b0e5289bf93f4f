# `Relation.materialize` silently drops a stored column's collation

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_materialize_loses_a_collation.py`
- Known issue: With `pagelayer.connect`, `materialize()` of a relation drops a stored column's collation, so later filters and sorts on it differ from DuckDB's. Filter and sort before `materialize()`.

## Symptom

A stored column has `COLLATE NOCASE`, with the rows `a` and `A`. `connection.sql("FROM t").materialize().filter("code = 'a'")` gives 1 row; DuckDB gives 2. Every other copy of such a column is refused with "has a collation". `sql("TABLE t")`, which the package materializes by itself, has the same result.

## Cause

`Router.evaluate` (clients/python/src/pagelayer/dbapi/router.py:101-104) imports the gateway's Arrow rows without `_check_gateway_collations`, and `Relation._fetch` (relation.py) and `Connection.sql` keep them as a local relation that later operations read.

## Fix

Not attempted yet. Run the collation probe whenever the rows stay queryable, and refuse as elsewhere.

## Cost

Not measured.
