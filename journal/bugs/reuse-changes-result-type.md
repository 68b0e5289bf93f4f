# Reuse changed the result type of `equi_width_bins`

- Id: answers-19
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the query service's reuse
- Test: `tests/regressions/test_reuse_changes_result_type.py`

## Symptom

From the third refresh on, the bins of a DATE column were timestamps with other values.

## Cause

DuckDB takes that function's result type from the arguments before it casts them, and the printed plan has the casts.

## Fix

The analysis rejects the function. The engine also binds each generated query, and fails it unless its result types are those of the client's query; the client's SQL then runs.
That check alone would miss a call inside another expression.

## Cost

One more binding for each generated query that answers a client. Not measured.
