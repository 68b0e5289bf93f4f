# NULL order, `count(*)`'s name and `AT TIME ZONE 'BST'` are DuckDB's on the PostgreSQL port

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that read public bug reports
- Test: `tests/postgres/test_open_faults.py`
- Known issue: On the PostgreSQL port, as in DuckDB, `ORDER BY ... DESC` puts NULL last, `count(*)` is named `count_star()`, and `AT TIME ZONE 'BST'` is Bangladesh's zone. Write `NULLS FIRST`, an alias, and `'Europe/London'`.

## Cause

The port's SQL is DuckDB's.

## Fix

Not fixed. `default_null_order` would change the first, but then a panel's `ORDER BY total DESC LIMIT 10` would start with its NULLs, and differ between the ports.
