# A small transaction cannot use a sequence after another session has spilled

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the statement guard
- Test: `tests/regressions/test_other_sessions_spill_refuses_a_sequence.py`
- Known issue: A transaction that calls `nextval` after an UPDATE, DELETE or definition can be refused if another session fills the engine's memory meanwhile. Call `nextval` first in the transaction, or retry it.

## Symptom

A transaction updates one row and inserts one with a `nextval` default. Another session runs a large UPDATE or SELECT DISTINCT. The next INSERT fails with "its changes have exceeded --engine-memory-limit", as an error that clients do not retry. 0.3.0 commits it.

## Cause

crates/engine/src/executor/sequence_undo.rs compares the spilled undo data of all transactions, also if this transaction's entry is in the first 4 KiB, which are never evicted.

## Fix

Not attempted yet. Suggested: create the sequence's undo entry before the first change, or exempt a transaction that has changed few rows. Report the remaining refusals as retryable.

## Cost

Not measured.
