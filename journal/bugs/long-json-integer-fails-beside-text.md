# A JSON integer above 64 bits fails beside a text column, after a parameter in arithmetic

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_long_json_integer_fails_beside_text.py`

## Symptom

A regression of [the JSON parameters' fix](json-parameter-is-rounded.md). `WHERE id + ? > 0 AND code = ?` with 1 and 12345678901234567890 finds the row on 0.3.0. Now it fails to convert another row's `code` to DECIMAL(20, 0).
Similarly, a fraction of 38 places becomes DECIMAL(38, 38), and its comparison with a BIGINT column fails.

## Cause

DuckDB describes no type for the second parameter, and `convert_long_number` (crates/frontend/src/http/sql.rs) then prefers a DECIMAL to text.

## Fix

For a long integer without a described type, the request describes the statement again, with constants for all other parameters (crates/frontend/src/http/parameter_probe.rs). If that gives a text type, the integer is sent as text.
No other type is taken from it, because `greatest(1, ?)` would give the integer a type that cannot hold it. Other strings become NULL, so that they cannot make a comparison textual.

The integer stays a DECIMAL after 32 such descriptions, and in a statement with named parameters. The fraction of 38 places beside a BIGINT still fails: no DECIMAL holds both, and 0.3.0 rounded it to an integer.

## Cost

One more description for each such integer. Not measured.
