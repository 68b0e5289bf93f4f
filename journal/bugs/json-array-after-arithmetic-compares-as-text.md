# Over HTTP, a list does not equal a JSON array after a parameter in arithmetic

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_json_array_after_arithmetic_compares_as_text.py`
- Known issue: Over HTTP, a comparison of a list or struct with a JSON array or object parameter can match no row if an earlier parameter is in arithmetic, as in `? + 1 = 2 AND ids = ?`. Cast the parameter, as in `?::INTEGER[]`.

## Symptom

`WHERE ? + 1 = 2 AND ids = ?` with `1` and `[1, 2]` matched no row, although `ids` was `[1, 2]`.

## Cause

DuckDB describes no type after a parameter in arithmetic, so the array is bound as JSON. This remains after [an earlier fix](json-array-parameter-matches-substrings.md).

## Fix

The earlier fix left this case out. A probe without the arithmetic, as for long numbers, was not attempted.

## Cost

None.
