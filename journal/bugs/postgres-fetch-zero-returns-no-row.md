# On the PostgreSQL port, `FETCH 0` returns no row

- Id: new
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_postgres_literal_is_rounded_to_an_integer.py`
- Known issue: On the PostgreSQL port, `FETCH 0` returns no row instead of the cursor's current row.

## Symptom

After a row was fetched, PostgreSQL returns that row again.

## Cause

A cursor keeps no row that it has sent.

## Fix

Not attempted.

## Cost

None.
