# A parameter in both the select list and GROUP BY is refused

- Id: answers-35
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_parameter_repeated_in_group_by_is_refused.py`
- Known issue: On the PostgreSQL port, a query with the same untyped parameter in its select list and in GROUP BY, as asyncpg sends it, fails with "could not determine the type". Write `GROUP BY 1`.

## Symptom

asyncpg cannot prepare `SELECT date_trunc($1, sent_at), count(*) FROM events GROUP BY date_trunc($1, sent_at)`. PostgreSQL can.

## Cause

Inferred: crates/frontend/src/postgres/binding/probe.rs numbers each use of a parameter separately, and inference.rs tries a type for one use at a time, so the two expressions never match.

## Fix

Not attempted yet. Give all uses of a parameter the candidate type together.

## Cost

Not measured.
