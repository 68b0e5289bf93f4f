# A JSON number of over 15 digits compares with a quoted literal as text

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_long_json_number_compares_as_text.py`

## Symptom

`SELECT ? > '9'` is true for 10.12 and for 100, but false for 10.123456789012346 and for 10^20. `? BETWEEN '9' AND '20'` is false for 10.123456789012345. Most computed doubles have that many digits. Release 0.3.0 does the same with `>`.

## Cause

DuckDB describes the parameter as VARCHAR because of the literal, and `convert_long_number` (crates/frontend/src/http/sql.rs:242) then binds the number as text.

## Fix

The statement is described with NULL for each literal that is a quoted number (`remove_quoted_numbers` in crates/frontend/src/http/parameter_probe.rs). So only a text column, a cast or a function makes the number text.
In such a statement, an integer of over 38 digits without a described type is refused, because only text could hold it.

## Cost

A second description if the first one fails. Not measured.
