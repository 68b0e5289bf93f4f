# Over HTTP, an assigned comparison in parentheses compares JSON text

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the last fix before the release
- Test: `tests/test_http_parameters.py`

## Symptom

The column stores false for equal lists. 0.3.0 does the same.

## Cause

`starts_stored_item` in `list_uncast_markers` (crates/frontend/src/http/list_parameters.rs) takes each bracket after the `=` of an assignment for a stored row, whatever follows it.

## Left open in 0.3.1

None; it was found after the last change of the release. By reading, [that change](http-default-literal-changes-the-value.md) brought back this behavior of 0.3.0. It stays, because `coalesce(?, [])` was refused without it. Leaving the parameter as JSON only beside literals should cure both.

## Fix

The request is refused with the cast to add, by [the rule for HTTP parameters](../http-parameters.md).

## Cost

Such a statement needs a cast, also where its result was right.
