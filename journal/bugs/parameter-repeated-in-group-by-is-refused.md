# A parameter in both the select list and GROUP BY is refused

- Id: answers-35
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_parameter_repeated_in_group_by_is_refused.py`

## Symptom

asyncpg cannot prepare `SELECT date_trunc($1, sent_at), count(*) FROM events GROUP BY date_trunc($1, sent_at)`. PostgreSQL can.

## Cause

Inferred: crates/frontend/src/postgres/binding/probe.rs numbers each use of a parameter separately, and inference.rs tries a type for one use at a time, so the two expressions never match.

## Fix

In a statement with GROUP BY, the uses of one parameter that have no type after their own probes are probed again as one parameter, and then try each preferred type together.

## Cost

Up to 10 more descriptions for such a parameter. Not measured.
