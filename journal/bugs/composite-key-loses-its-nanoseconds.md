# On the PostgreSQL port, a composite key with a TIMESTAMP_NS matches no row

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of query answers
- Test: `tests/regressions/test_inferred_timestamp_is_rounded_or_refused.py`

## Symptom

`(id, time) = ($1, $2)` finds no row for a time with nine digits, a regression of [the inference in rows](row-equality-compares-text.md). `(time, id) > ($1, $2)` returns the cursor's own row again, also before that.

## Cause

The inferred type is PostgreSQL's timestamp, which has microseconds.

## Fix

Where DuckDB infers nanoseconds, a text with more than six digits is cast to DuckDB's type (`has_nanosecond_context` in crates/frontend/src/postgres/parameters.rs).

## Cost

None.
