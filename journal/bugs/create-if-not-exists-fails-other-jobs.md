# A `CREATE TABLE IF NOT EXISTS` without effect fails other jobs

- Id: availability-24
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_create_if_not_exists_fails_other_jobs.py`

## Symptom

An open transaction that had inserted into the table, and a long CREATE TABLE AS that read it, failed with "altered, replaced or dropped". In DuckDB both commit.

## Cause

`Footprint::from_analysis` (catalog/footprint.rs) marks the tables of every definition as redefined, even if the statement has no effect.

## Fix

The analysis has `is_skipped` for a `CREATE ... IF NOT EXISTS` of an existing object, and for an `ALTER TABLE` that `IF EXISTS` or `IF NOT EXISTS` skips. Its footprint then redefines no table.
It keeps its exclusive lock, so a transaction that starts with it can still change a busy table.

The test has the open transaction. The long CREATE TABLE AS of the script is not ported.

## Cost

One more catalog query for each such plan. Not measured.
