# Over HTTP, a default literal changes or refuses the value beside it

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the last fixes before the release
- Test: `tests/regressions/test_http_default_literal_changes_the_value.py`

## Symptom

Beside `['none']`, a JSON column stores `[1, true]` as `["1", "true"]`. 0.3.0 stores it unchanged.

## Cause

`bind_nested_values` (crates/frontend/src/http/nested_types.rs) uses the type that DuckDB infers from the other argument, not that of the target column.

## Fix

A parameter that reaches its column only through `coalesce`, `ifnull` and the results of CASE counts as stored, so it stays JSON, as in 0.3.0. This was a regression of [the typing of each occurrence](optional-json-array-filter-compares-as-text.md).

## Cost

None.
