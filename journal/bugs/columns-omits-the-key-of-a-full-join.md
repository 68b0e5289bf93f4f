# COLUMNS with a lambda omits the key of a FULL JOIN

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that read public bug reports
- Test: `tests/postgres/test_open_faults.py`
- Known issue: In DuckDB 2.0.1, `COLUMNS` with a lambda omits the key of a `FULL JOIN ... USING`. Put the join in a subquery.

## Cause

DuckDB's binder, fixed in its pull request 30120.

## Fix

Not fixed. No setting avoids it.
