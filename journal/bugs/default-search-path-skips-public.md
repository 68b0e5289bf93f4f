# On the PostgreSQL port, the search path `"$user", public` skips a stored schema `public`

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_postgres_typed_literal_and_public_schema.py`

## Symptom

After `SET search_path TO "$user", public`, `orders` is `main.orders`, although `public.orders` exists.

## Cause

If DuckDB refused the path, the session removed all of PostgreSQL's default names from it (crates/frontend/src/postgres/session.rs).

## Fix

It first removes only `$user` and `pg_catalog`, and `public` only if that schema is refused too.

## Cost

One more call of the backend if `public` does not exist. Not measured.
