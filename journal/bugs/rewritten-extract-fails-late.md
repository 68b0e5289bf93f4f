# A rewritten extract fails where DuckDB answers

- Id: answers-34
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the query service's reuse
- Test: `tests/regressions/test_rewritten_extract_fails_late.py`
- Known issue: A result above 4 MiB can fail with a conversion error that DuckDB does not raise, if the query compares a TIMESTAMP with `now()` and casts a column whose bad rows a join excludes. Use `TRY_CAST`, or turn reuse off.

## Symptom

Every request fails with "Could not convert string 'open' to INT32 when casting from source column __pl4". With reuse off, it returns its rows.

## Cause

To convert the bound, the service runs its printed plan (crates/query/src/plan/strategy.rs). That has no projections, so DuckDB evaluates the cast below the join. The fallback to the client's SQL (plan/mod.rs) covers only the first 4 MiB.

## Fix

Not attempted yet. If a generated query's result is still open after the buffer, discard it and run the client's SQL.

## Cost

Not measured.
