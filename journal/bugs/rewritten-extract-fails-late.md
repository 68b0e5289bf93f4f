# A rewritten extract fails where DuckDB answers

- Id: answers-34
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the query service's reuse
- Test: `tests/regressions/test_rewritten_extract_fails_late.py`

## Symptom

Every request fails with "Could not convert string 'open' to INT32 when casting from source column __pl4". With reuse off, it returns its rows.

## Cause

To convert the bound, the service runs its printed plan (crates/query/src/plan/strategy.rs). That has no projections, so DuckDB evaluates the cast below the join. The fallback to the client's SQL (plan/mod.rs) covers only the first 4 MiB.

## Fix

If the result of a generated full scan is still open after the buffer, the service discards it and runs the client's SQL. A merge of partial results keeps streaming, because its aggregation has read every row before the first one is returned.

## Cost

Such an extract computes its first 4 MiB twice, and converts the time zone for each row. Not measured.
