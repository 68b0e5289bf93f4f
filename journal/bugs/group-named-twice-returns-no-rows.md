# HAVING on an alias that GROUP BY names twice drops every group

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that read public bug reports
- Test: `tests/postgres/test_open_faults.py`
- Known issue: In DuckDB 2.0.1, HAVING on an alias drops every group if GROUP BY names that column twice, as in `GROUP BY 1, alias`. Name it once.

## Cause

DuckDB's binder, fixed in its pull request 30118.

## Fix

Not fixed. No disabled rule avoids it.
