# Over HTTP, the numbers of a compared array or object are rounded

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of query answers
- Test: `tests/regressions/test_json_list_parameter_is_rounded.py`

## Symptom

`DELETE ... WHERE value = ?` with `[1.4, 2]` deletes `[1, 2]`, and an object beside a MAP fails. Both are regressions of [the comparison by value](json-array-parameter-matches-substrings.md), and were never released.

## Cause

The parameter was sent as text, which DuckDB casts to the column's type with rounding. A MAP has another syntax than a struct.

## Fix

The text is built for the described type, and a number with more decimal places than its item's type is refused (crates/frontend/src/http/list_parameters.rs).

The same text keeps the spaces in the objects of `json_column IN ?`, which DuckDB compares as text. Parentheses around the parameter, BETWEEN, a simple CASE and `?.contains(x)` are now recognized too.

## Cost

Such a comparison fails, where 0.3.0 compared JSON texts.
