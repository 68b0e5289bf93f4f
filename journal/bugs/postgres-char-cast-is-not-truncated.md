# On the PostgreSQL port, `'abcd'::char` keeps all characters

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_postgres_literal_is_rounded_to_an_integer.py`

## Symptom

PostgreSQL returns `a`.

## Cause

Only a cast with a length was rewritten.

## Fix

A cast to `char` or `character` has the length 1. As in PostgreSQL, `bpchar` and the literal `char 'abcd'` have no limit.

## Cost

A query that used `CAST(x AS CHAR)` for the whole text needs `VARCHAR`.
