# `table restore` refuses the only table with TIMESTAMPTZ_NS

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the statement guard
- Test: `tests/regressions/test_restore_refuses_nanosecond_timestamps.py`
- Known issue: Before storage version 2.0, `table restore` is refused for a table with a TIMESTAMPTZ_NS column unless another table has that type. Restore it with `--as` while the table exists.

## Symptom

The restore fails with "cannot store the type TIMESTAMPTZ_NS", although the table exists with that type. 0.3.0 restores it.

## Cause

Inferred: the restore drops the table first, so `check_new_type_is_storable` (crates/engine/src/stored_types.rs) finds no column of the type.

## Fix

Not attempted yet. Suggested: accept the type in a restore, as `check_index_keys` does for its indexes.

## Cost

Not measured.
