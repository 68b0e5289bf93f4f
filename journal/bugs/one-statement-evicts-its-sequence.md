# One large MERGE or UPDATE that calls `nextval` repeats ids or crashes the engine

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the statement guard
- Test: `tests/regressions/test_one_statement_evicts_its_sequence.py`

## Symptom

With 128 MiB, a MERGE of 4 million rows was acknowledged, and stored ids up to 10039798. After a failover, `nextval` returned 10012420. An UPDATE with a conditional `nextval` did the same, or ended the engine with SIGSEGV. Each was alone in its transaction. Both pass if the script begins with `SELECT nextval(...)`. 0.3.0 has the bug too.

A script that began with an INSERT of no rows, and then used the sequence around a large UPDATE, repeated ids in one of three runs.

## Cause

`SequenceUndo::check_statement` (crates/engine/src/executor/sequence_undo.rs) takes a sequence for safe if a statement names it before the transaction has undo data. That statement may call it late, or never.

## Fix

The gateway creates the sequence's undo entry before the statement. [nextval-around-a-large-update.md](nextval-around-a-large-update.md) describes that, and its cost.

## Cost

Not measured.
