# An UPDATE that changes no key fails every open transaction that inserts a child

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_update_of_an_unrelated_parent_fails_inserts.py`

## Symptom

`UPDATE parent SET balance = 1 WHERE id = 2 RETURNING balance`, or an update of a list column, failed the commit of a transaction that had inserted a child of row 1.
This was a regression of [concurrent-transactions-break-a-foreign-key](concurrent-transactions-break-a-foreign-key.md).

## Cause

DuckDB runs these updates as a delete and an insert, and `check_referencing_tables` (`crates/engine/src/guard/foreign_keys.rs`) took each of those for the deletion of a key.

## Fix

Such an update counts only if it assigns a referenced column. The plan lists all columns, so `keeps_column` recognizes those that DuckDB has added.

## Cost

None. Any other plan still counts as a deletion: one with a foreign key to its own table, and some MERGE statements with several updates.
