# In a transaction, a Python variable hides the stored table if `USE` spells the schema in another case

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_variable_hides_table_in_transaction.py`

## Symptom

The schema is `Sales`, and a job says `USE sales`. It has a DataFrame in a variable `orders`, and the schema has a table `orders`. With autocommit, `FROM orders` reads the table, as DuckDB does. Inside a transaction it reads the DataFrame, so `INSERT INTO archive FROM orders` stores the wrong rows, without an error.

## Cause

In a transaction, `GatewayCatalog.has_table` (clients/python/src/pagelayer/dbapi/gateway_catalog.py:67) tests `list_contains(current_schemas(true), schema_name)`. `current_schemas` has the spelling of the `USE`, and the comparison is case-sensitive, so the table is not found and the resolver takes the variable.

## Fix

Both sides are compared in lowercase.

## Cost

Not measured.
