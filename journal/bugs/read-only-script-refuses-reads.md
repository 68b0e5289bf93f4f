# A READ ONLY transaction refuses statements that change no stored object

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the statement guard
- Test: `tests/regressions/test_read_only_script_refuses_reads.py`

## Symptom

Each fails with "a transaction that begins as READ ONLY cannot write to the database or use a sequence". 0.3.0 accepts them.

## Cause

`Statement::plan` (crates/gateway/src/sequencer/transaction/operation.rs) tests `writes_database`, which is true for each statement that may write.

## Fix

A statement is refused only for a stored target, or for a stored sequence that it may advance. Beside a computed table name or `currval`, a `nextval` behind a view is accepted, which only skips a value.

## Cost

Not measured.
