# Over HTTP, an assigned comparison in parentheses compares JSON text

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the last fix before the release
- Test: `tests/regressions/test_http_assigned_comparison_compares_text.py`
- Known issue: Over HTTP, `SET flag = (coalesce(?, ids)) = ids` compares an array as JSON text if the assigned expression starts with that parenthesis. Cast the parameter.

## Symptom

The column stores false for equal lists. 0.3.0 does the same.

## Cause

`starts_stored_item` in `list_uncast_markers` (crates/frontend/src/http/list_parameters.rs) takes each bracket after the `=` of an assignment for a stored row, whatever follows it.

## Fix

None; it was found after the last change of the release. By reading, [that change](http-default-literal-changes-the-value.md) brought back this behavior of 0.3.0. It stays, because `coalesce(?, [])` was refused without it. Leaving the parameter as JSON only beside literals should cure both.

## Cost

None.
