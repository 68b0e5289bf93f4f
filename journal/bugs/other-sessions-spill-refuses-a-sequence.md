# A small transaction cannot use a sequence after another session has spilled

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the statement guard
- Test: `tests/regressions/test_other_sessions_spill_refuses_a_sequence.py`

## Symptom

A transaction updates one row and inserts one with a `nextval` default. Another session runs a large UPDATE or SELECT DISTINCT. The next INSERT fails with "its changes have exceeded --engine-memory-limit", as an error that clients do not retry. 0.3.0 commits it.

## Cause

crates/engine/src/executor/sequence_undo.rs compares the spilled undo data of all transactions, also if this transaction's entry is in the first 4 KiB, which are never evicted.

## Fix

The gateway creates the undo entries of idle sequences before the transaction's first change ([nextval-around-a-large-update.md](nextval-around-a-large-update.md), which lists the cases that are still refused).
Exempting small transactions would be wrong: by DuckDB's source, the undo entry of a one-row UPDATE has space for 2,048 rows, and so exceeds the 4 KiB.

## Cost

Not measured.
