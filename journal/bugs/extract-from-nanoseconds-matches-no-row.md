# `extract(year FROM x) = 2020` matches no row of a TIMESTAMP_NS column

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the query service's reuse
- Test: `tests/regressions/test_extract_from_nanoseconds_matches_no_row.py`
- Known issue: In DuckDB 2.0.1, a filter on `extract(year FROM x)` or `date_part` of a TIMESTAMP_NS column can match no rows. Write `year(x)`, or cast the column to TIMESTAMP.

## Symptom

The count is 0 instead of 366. Stock DuckDB 2.0.1 gives the same. `year(x)` and `extract(year FROM x::TIMESTAMP)` are right.

## Cause

DuckDB's optimizer replaces the scan by an empty result. It probably reads the column's nanosecond statistics as microseconds; that was not confirmed in its source.

## Fix

No single disabled rule gives the right count. It takes both `filter_pushdown` and `statistics_propagation`, without which no scan skips a row group, so that was not applied.
Suggested: upgrade DuckDB, or refuse a plan that has `date_part` of a TIMESTAMP_NS value.

## Cost

None so far.
