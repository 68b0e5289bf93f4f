# A filter on `date_trunc('hour', ...)` of a DATE matches no row

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that read public bug reports
- Test: `tests/postgres/test_open_faults.py`
- Known issue: In DuckDB 2.0.1, a filter on `date_trunc('hour', column)` of a DATE column matches no row. Compare the column itself.

## Cause

DuckDB's rewrite to a range, fixed in its pull request 29078.

## Fix

Not fixed. Only disabling `expression_rewriter` avoids it, which time filters and joins on OR need.
