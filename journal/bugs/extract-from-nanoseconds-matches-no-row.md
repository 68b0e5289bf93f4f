# `extract(year FROM x) = 2020` matches no row of a TIMESTAMP_NS column

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the query service's reuse
- Test: `tests/regressions/test_extract_from_nanoseconds_matches_no_row.py`
- Known issue: In stock DuckDB 2.0.1 and the Python package's readers, a filter on `extract` or `date_part` of a TIMESTAMP_NS can match wrong rows. Write `year(x)`, or disable the optimizers `filter_pushdown,statistics_propagation`.

## Symptom

The count is 0 instead of 366. Stock DuckDB 2.0.1 gives the same. `year(x)` and `extract(year FROM x::TIMESTAMP)` are right.

## Cause

`DatePartUnaryStatistics` (DuckDB's date_part.cpp) reads the statistics of a TIMESTAMP_NS as microseconds.

## Fix

Fixed on gateways and query services (crates/engine/src/planner_faults.rs). If a statement's bound plan has such a call, a temporary macro `date_part` hides the value's statistics until the statement ends. It also applies in views.
A cast to TIMESTAMP would round, and so change the part. A database with its own macro `date_part`, a generated column, and a statement that calls a sequence function keep the fault.

Still open in the Python package's readers, which hand out a stock connection: no statement passes through pagelayer's code, and the setting would apply to every query. It takes both `filter_pushdown` and `statistics_propagation`.

## Cost

Such a filter skips no row group. Every statement that reaches `extract` or `date_part` is bound once more. Not measured.
