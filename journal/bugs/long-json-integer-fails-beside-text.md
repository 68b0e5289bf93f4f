# A JSON integer above 64 bits fails beside a text column, after a parameter in arithmetic

- Id: new
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_long_json_integer_fails_beside_text.py`
- Known issue: Over HTTP, a JSON integer above 64 bits is a DECIMAL if an earlier parameter is in arithmetic, so a comparison with a text column casts the column and can fail. Send it as a string.

## Symptom

A regression of [the JSON parameters' fix](json-parameter-is-rounded.md). `WHERE id + ? > 0 AND code = ?` with 1 and 12345678901234567890 finds the row on 0.3.0. Now it fails to convert another row's `code` to DECIMAL(20, 0).
Similarly, a fraction of 38 places becomes DECIMAL(38, 38), and its comparison with a BIGINT column fails.

## Cause

DuckDB describes no type for the second parameter, and `convert_long_number` (crates/frontend/src/http/sql.rs) then prefers a DECIMAL to text.

## Fix

Not attempted yet. Describe the statement again with constants for the parameters whose types are known.

## Cost

Not measured.
