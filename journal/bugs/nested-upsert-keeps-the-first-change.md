# An upsert in a trigger or a WITH clause keeps the first row of a repeated key

- Id: new
- Section: data
- Rank: 2
- Status: open
- Found by: a model that read public bug reports
- Test: `tests/test_repeated_keys.py`
- Known issue: An upsert in a trigger or a WITH clause, with a write in its own WITH clause, or with a random source, keeps only the first row of a repeated key, as DuckDB does. Keep one row of each key with QUALIFY.

## Cause

DuckDB passes an upsert's source through DISTINCT ON. [The gateway's check](../repeated-keys.md) is a query before the statement, which cannot see such a source.

## Fix

Not fixed. Refusing all of them would break triggers whose keys never repeat.
