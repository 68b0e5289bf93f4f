# A READ ONLY transaction refuses statements that change no stored object

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the statement guard
- Test: `tests/regressions/test_read_only_script_refuses_reads.py`
- Known issue: A script that begins with `BEGIN READ ONLY` is refused if it uses a temporary sequence, or `query_table` of a computed name while any view calls `nextval`. Omit `READ ONLY`.

## Symptom

Each fails with "a transaction that begins as READ ONLY cannot write to the database or use a sequence". 0.3.0 accepts them.

## Cause

`Statement::plan` (crates/gateway/src/sequencer/transaction/operation.rs) tests `writes_database`, which is true for each statement that may write.

## Fix

Not attempted yet. Suggested: refuse by the statement's kind, its stored targets and its stored sequences.

## Cost

Not measured.
