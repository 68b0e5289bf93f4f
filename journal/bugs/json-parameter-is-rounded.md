# A JSON parameter of 16 digits was rounded to an integer

- Id: answers-6
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the PostgreSQL port
- Test: `tests/regressions/test_json_parameter_is_rounded.py`

## Symptom

Over HTTP, `quantity * ?` with 2.4000000000000004 gave 4 instead of 4.8.

## Cause

A long number was sent as text unless DuckDB described an exact type for it. DuckDB describes none in arithmetic or for any later parameter, and then cast the text to an integer.

## Fix

Without a described type, the number is a DECIMAL of at least 19 digits, or a DOUBLE if it has an exponent. A fraction of more than 38 digits is refused there.
DuckDB 2.0.1 converted each of 1,000 random 16- and 17-digit decimals to the nearest DOUBLE, so a comparison with a DOUBLE column still matches.

## Cost

None expected. Not measured.
