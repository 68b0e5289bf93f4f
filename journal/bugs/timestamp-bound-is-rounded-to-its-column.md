# On the PostgreSQL port, an untyped timestamp is rounded to the precision of its column

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_timestamp_bound_is_rounded_to_its_column.py`

## Symptom

On a TIMESTAMP_S or TIMESTAMP_MS column, `sent_at BETWEEN $1 AND $2` with the undeclared `2026-01-01 23:59:59.999999` returns the rows of the next midnight.

## Cause

`is_ambiguous` (crates/frontend/src/postgres/input.rs) was false for fractional seconds. So the text stayed untyped, and DuckDB cast it to the column's type.

## Fix

A timestamp with 1 to 6 significant fractional digits gets its inferred type, which has microseconds. With more digits it stays untyped, so that it is exact beside a column of nanoseconds.

## Cost

One description for each such statement, which the backend caches by snapshot. Not measured.
