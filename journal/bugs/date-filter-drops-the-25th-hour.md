# `timestamptz::DATE = day` drops the rows of a day's 25th hour

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that listed the limitations that the journal admits
- Test: `tests/regressions/test_date_filter_drops_the_25th_hour.py`
- Known issue: On a day with 25 hours, a filter such as `column::DATE = day` on a TIMESTAMPTZ column drops the last hour's rows, as in DuckDB 2.0.1. Compare the column itself with the start of the day and of the next day.

## Symptom

In `America/New_York`, a row at 23:30 on 2025-11-02 has that date in the select list, but the filter does not match it, on the gateway and on a query service.

## Cause

DuckDB's `FilterCombiner` converts the bound to the column's type and widens it by a fixed margin, which is too small. The service runs such a query as written on purpose, so that a panel does not change between refreshes.

## Fix

Not attempted yet. Patch DuckDB, or rewrite the filter to exact bounds on every path. tests/reuse/test_traps.py compares this query with embedded DuckDB, and must then change. Stock DuckDB on a mount keeps the fault.

## Cost

Not measured.
