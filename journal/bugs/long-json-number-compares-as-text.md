# A JSON number of over 15 digits compares with a quoted literal as text

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_long_json_number_compares_as_text.py`
- Known issue: Over HTTP, a JSON fraction of over 15 digits, or an integer above 64 bits, compares with a quoted literal as text, so `? > '9'` is false for 10.123456789012346. Leave the quotes out, or cast the parameter.

## Symptom

`SELECT ? > '9'` is true for 10.12 and for 100, but false for 10.123456789012346 and for 10^20. `? BETWEEN '9' AND '20'` is false for 10.123456789012345. Most computed doubles have that many digits. Release 0.3.0 does the same with `>`.

## Cause

DuckDB describes the parameter as VARCHAR because of the literal, and `convert_long_number` (crates/frontend/src/http/sql.rs:242) then binds the number as text.

## Fix

Not attempted yet. Bind it as text only beside a text column or a cast. Bind a fraction as a DECIMAL whenever the described type is VARCHAR.

## Cost

Not measured.
