# Over HTTP, a list does not equal a JSON array after a parameter in arithmetic

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_json_array_after_arithmetic_compares_as_text.py`

## Symptom

`WHERE ? + 1 = 2 AND ids = ?` with `1` and `[1, 2]` matched no row, although `ids` was `[1, 2]`.

## Cause

DuckDB describes no type after a parameter in arithmetic, so the array is bound as JSON. This remains after [an earlier fix](json-array-parameter-matches-substrings.md).

## Fix

As for long integers, a variant of the statement with constants for the other parameters is described. The first fix built it only for `?` and `$1`. All rewrites now share one list of markers, which knows `$name` and `?1` too (crates/frontend/src/http/markers.rs).
From the 33rd such parameter on there is no variant, and [the request is refused](optional-json-array-filter-compares-as-text.md) with the cast to add.

## Cost

One description for each such parameter.
