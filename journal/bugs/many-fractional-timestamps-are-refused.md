# On the PostgreSQL port, a statement with 130 untyped timestamps fails

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of query answers
- Test: `tests/regressions/test_inferred_timestamp_is_rounded_or_refused.py`

## Symptom

Timestamps with milliseconds in VALUES, CASE or UNION ALL fail with 42P18, a regression of [the fix for rounded bounds](timestamp-bound-is-rounded-to-its-column.md).

## Cause

Each needed inference. DuckDB infers no type there, so the search for one used up its 256 descriptions.

## Fix

Such a parameter needs inference only where another operand could give it a type, as a literal does. If none is found, it stays untyped, as in 0.3.0.

## Cost

Many such parameters in a CASE still take up to 256 descriptions. After that limit, a later one may be rounded to a column of seconds or milliseconds, as in 0.3.0.
