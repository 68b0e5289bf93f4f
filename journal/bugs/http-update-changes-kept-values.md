# Over HTTP, an update with CASE rounds JSON numbers in the rows that it keeps

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the last fix before the release
- Test: `tests/regressions/test_http_update_changes_kept_values.py`
- Known issue: Over HTTP, `SET x = CASE ... THEN ? ELSE x END` or `coalesce(x, ?)` with an array or object passes the kept values through JSON, which rounds long numbers in JSON fields, turns their nulls into NULL, and a VARIANT's dates into text. Write `?::JSON::TYPE` with the column's type, or use WHERE.

## Symptom

In a `STRUCT(payload JSON)`, another row loses the digits of a number that a DOUBLE cannot hold. 0.3.0 does the same.

## Cause

`list_uncast_markers` (crates/frontend/src/http/list_parameters.rs) leaves the parameter as JSON, so DuckDB casts the column to JSON and back.

## Fix

None; it was found after the last change of the release. By reading, [that change](http-default-literal-changes-the-value.md) brought back this behavior of 0.3.0. It stays, because `coalesce(?, [])` was refused without it. Leaving the parameter as JSON only beside literals should cure both.

## Cost

None.
