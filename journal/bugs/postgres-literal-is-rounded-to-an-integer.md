# On the PostgreSQL port, `round(id) > '1.6'` rounds the literal

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_postgres_literal_is_rounded_to_an_integer.py`

## Symptom

The row with the id 2 is missing. `round` of an integer is a `double precision` in PostgreSQL, and an integer in DuckDB.

## Cause

A literal that was not PostgreSQL's input for the inferred type was left to DuckDB, which rounds a fraction.

## Fix

It is a `numeric` then (`convert_slot` in crates/frontend/src/postgres/binding/mod.rs). So `id > '1.6'`, which PostgreSQL refuses, is exact too.

## Cost

None.
