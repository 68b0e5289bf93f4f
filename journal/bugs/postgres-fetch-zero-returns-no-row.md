# On the PostgreSQL port, `FETCH 0` returns no row

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_postgres_literal_is_rounded_to_an_integer.py`

## Symptom

After a row was fetched, PostgreSQL returns that row again.

## Cause

A cursor keeps no row that it has sent.

## Fix

A cursor keeps its last sent row (crates/frontend/src/postgres/portal.rs). As in PostgreSQL, it has none before the first row, or after a FETCH that reached the end.

## Cost

A cursor keeps the batch of that row in memory until it moves on or is closed.
