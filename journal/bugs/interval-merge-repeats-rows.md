# A MERGE that sets an INTERVAL stores a row twice, or keeps a deleted one

- Id: new
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_interval_merge_repeats_rows.py`

## Symptom

A change feed has an update and a delete of one key. After its MERGE the row still exists. With two different UPDATE actions, the table has the row twice, or its primary key fails the statement.
Release 0.3.0 has DuckDB's result. This is a regression of [update-to-an-equal-interval-is-lost](update-to-an-equal-interval-is-lost.md).

## Cause

With `debug_force_update_to_del_and_insert` (`Fault::EqualInterval` in crates/engine/src/guard/planner_faults.rs), each action inserts its own copy of the row. Embedded DuckDB does the same with that setting.

## Fix

A statement with several `WHEN MATCHED` actions updates in place again, and [avoids the skip in another way](update-to-an-equal-interval-is-lost.md).

## Cost

None.
