# Over HTTP, a list does not equal a JSON array after a parameter in arithmetic

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_json_array_after_arithmetic_compares_as_text.py`
- Known issue: Over HTTP, with named markers, a comparison of a list or struct with a JSON array or object can match no row if an earlier parameter is in arithmetic, as in `$id + 1 = 2 AND ids = $ids`. Use `?` or `$1`, or cast the parameter.

## Symptom

`WHERE ? + 1 = 2 AND ids = ?` with `1` and `[1, 2]` matched no row, although `ids` was `[1, 2]`.

## Cause

DuckDB describes no type after a parameter in arithmetic, so the array is bound as JSON. This remains after [an earlier fix](json-array-parameter-matches-substrings.md).

## Fix

Partly fixed. As for long integers, a variant of the statement with constants for the other parameters is described (crates/frontend/src/http/sql.rs).

## Cost

One description for each such parameter. With named markers, or from the 33rd such parameter on, there is none, and the array still needs a cast.
