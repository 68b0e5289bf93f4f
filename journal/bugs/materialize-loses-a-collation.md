# `Relation.materialize` silently drops a stored column's collation

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_materialize_loses_a_collation.py`

## Symptom

A stored column has `COLLATE NOCASE`, with the rows `a` and `A`. `connection.sql("FROM t").materialize().filter("code = 'a'")` gives 1 row; DuckDB gives 2. Every other copy of such a column is refused with "has a collation". `sql("TABLE t")`, which the package materializes by itself, has the same result.

## Cause

`Router.evaluate` (clients/python/src/pagelayer/dbapi/router.py:101-104) imports the gateway's Arrow rows without `_check_gateway_collations`, and `Relation._fetch` (relation.py) and `Connection.sql` keep them as a local relation that later operations read.

## Fix

`materialize()` runs the collation probe, and refuses such rows. SQL does not name a column's collation, so it cannot be restored. `sql()` keeps the rows of a PIVOT without an IN list, of a script and of RETURNING: those can still be fetched, and only a further operation on them is refused. For RETURNING the target is probed before the write, because an error after it would misreport the write. A first version probed at that operation, and failed once the table had been dropped. `sql("TABLE t")` [is now lazy](relation-of-unpivot-keeps-old-rows.md).

## Cost

One more request if the rows have text, and up to two for RETURNING in `sql()`; not measured.
