# Over HTTP, a write changes the JSON items of an array or object

- Id: new
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the fixes of answers
- Test: `tests/regressions/test_http_update_changes_json_items.py`

## Symptom

`SET value = coalesce(?, value)` stores `[{"id": 1}]` in a `JSON[]` as a list of one JSON string, and `{"payload": "12"}` in a `STRUCT(payload JSON)` with the number 12.

## Cause

`format_nested_literal` (crates/frontend/src/http/list_parameters.rs) formats a JSON item as text: it quotes an object, and does not keep the quotes of a string.

## Fix

This was a regression of [the typing of each occurrence](optional-json-array-filter-compares-as-text.md). A JSON item or field now keeps its JSON text in the literal, and a `JSON[]` is sent as JSON.
What a literal cannot express is refused with the cast to add: a null in a `JSON[]`, and a value of a UNION or a VARIANT. The whole value of a MERGE's SET stays JSON, as that of an UPDATE does.

Keeping each such parameter JSON was rejected: `documents = ?` would compare texts again.

## Cost

Those refusals, and that of a number that the type would round, also apply to a value that `coalesce`, CASE or `INSERT ... (VALUES ...)` only stores. `?::JSON` stores it as before.
