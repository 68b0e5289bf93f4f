# `table restore` refuses the only table with TIMESTAMPTZ_NS

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the statement guard
- Test: `tests/regressions/test_restore_refuses_nanosecond_timestamps.py`

## Symptom

The restore fails with "cannot store the type TIMESTAMPTZ_NS", although the table exists with that type. 0.3.0 restores it.

## Cause

Inferred: the restore drops the table first, so `check_new_type_is_storable` (crates/engine/src/writer/stored_types.rs) finds no column of the type.

## Fix

The restore of such a table identifies itself to the engine before its `CREATE TABLE`, as it does for some indexes, and the check accepts it.

## Cost

Not measured.
