# A LEFT JOIN that no row can match fails with an INTERNAL error

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that read public bug reports
- Test: `tests/postgres/test_open_faults.py`
- Known issue: In DuckDB 2.0.1, a LEFT JOIN beside another join can fail with an INTERNAL error if no row meets the condition on its left table, and it has one on its right table. Filter the right table in a subquery with a LIMIT.

## Cause

DuckDB's optimizer, reported in its pull request 29627.

## Fix

Not fixed. Only disabling `statistics_propagation` or `unused_columns` avoids it, which slows most queries.
