# A filter on `date_sub('month', ...)` loses rows at a month's end

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that read public bug reports
- Test: `tests/postgres/test_open_faults.py`
- Known issue: In DuckDB 2.0.1, a filter on `date_sub('month', column, day)` can lose rows from the last days of a month. Write `column::VARCHAR::TIMESTAMP`.

## Cause

DuckDB takes the function for monotonic, fixed in its pull request 29211.

## Fix

Not fixed. No single disabled rule avoids it.
