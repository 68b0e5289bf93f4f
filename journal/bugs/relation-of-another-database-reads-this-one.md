# A relation of one database reads the table of that name in another

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and file loads
- Test: `tests/regressions/test_relation_of_another_database_reads_this_one.py`

## Symptom

With `rows = staging.table("orders")`, `production.execute("INSERT INTO orders FROM rows")` stored production's own rows again. DuckDB refuses such a relation.

## Cause

The resolver inlined the SQL of any relation.

## Fix

A relation whose connection has another cluster or database is refused.

## Cost

A relation of only local data is refused there too, as in DuckDB.
