# Over HTTP, `code IN ?` with an array matches every substring of the array's text

- Id: new
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_json_array_parameter_matches_substrings.py`

## Symptom

`DELETE FROM t WHERE code IN ?` with `["A10"]` deletes `A`, `A1` and `A10`. And `list_column = ?` compares JSON texts, so `[1, 2]` with a space matches no row.

## Cause

An array is bound as JSON, which is text to DuckDB. DuckDB binds `x IN ?` as `contains(?, x)`, which for two strings tests for a substring.

## Fix

A nested parameter after `IN`, or as the first argument of `contains`, is cast to `VARCHAR[]` (crates/frontend/src/http/list_parameters.rs). Beside a column of another type the statement fails, as before.
A nested parameter that is compared, and that DuckDB describes as a list or a struct, is sent as an untyped string in DuckDB's syntax. After a parameter in arithmetic DuckDB describes no type, so there a variant of the statement with constants for the other parameters is described.

## Cost

One description for a statement that compares a nested parameter. The name of a result column without an alias shows the cast. Two regressions followed: [rounded items](json-list-parameter-is-rounded.md) and [refused retries](http-retry-is-refused-after-the-upgrade.md).
