# An array of decimal-looking strings took seconds on each snapshot

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_string_literals_exhaust_type_inference.py`

## Symptom

A regression of [the parameters' fix](parameter-type-changes-result.md). `name = ANY(ARRAY['0.50', '1.50', ...])` took 3 s with 200 items and 7.5 s with 1,000, against 0.02 s on 0.3.0.
150 unused CTEs with `UNION SELECT '2'` took 12 s. A parameter of such a statement could then fail with 42P18, which the test uses instead of a time.

## Cause

Each literal was a slot for which DuckDB infers no type, so the inference bisected them until it had used all of its 256 descriptions.

## Fix

An array of only strings and NULLs has no slots, because it is text in PostgreSQL too. If a description infers nothing for four or more literals, the next has a missing column in their positions.
If that binds, DuckDB never reads them, and the bisection ends. Looking for the CTE's name in the text would miss a macro that refers to it.

## Cost

One more description for each such group that DuckDB does read. Not measured.
