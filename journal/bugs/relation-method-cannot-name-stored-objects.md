# The expression of a relation's method cannot name a stored table or macro

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_relation_method_cannot_name_stored_objects.py`
- Known issue: In `connect`, an expression in a relation's method, such as `filter("id IN (SELECT id FROM claims)")`, fails if it names a stored table, a macro or a DataFrame. Write the query with `connection.sql`.

## Symptom

`connection.table("shipments").filter("id IN (SELECT id FROM claims)")` raised `CatalogException`. DuckDB returns the rows.

## Cause

`Relation._derive` (`dbapi/relation.py`) lets the local instance bind the expression against a placeholder, and that instance has no stored object.

## Fix

Not attempted. DuckDB's relation binds each expression at once, so the local instance would need a placeholder for each stored table and macro that it names, and their names back in the final SQL. The error has no effect.

## Cost

None.
