# A `CREATE TABLE IF NOT EXISTS` without effect fails other jobs

- Id: availability-24
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_create_if_not_exists_fails_other_jobs.py`
- Known issue: `CREATE TABLE IF NOT EXISTS` of an existing table fails other jobs' open transactions and long queries on it with a conflict. Create tables once, or retry those jobs.

## Symptom

An open transaction that had inserted into the table, and a long CREATE TABLE AS that read it, failed with "altered, replaced or dropped". In DuckDB both commit.

## Cause

`Footprint::from_analysis` (catalog/footprint.rs) marks the tables of every definition as redefined, even if the statement has no effect.

## Fix

Not attempted yet. Suggested: leave `redefined` empty when the guard has found that the statement has no effect.

The test has the open transaction. The long CREATE TABLE AS of the script is not ported.

## Cost

Not measured.
