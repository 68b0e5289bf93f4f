# One large MERGE or UPDATE that calls `nextval` repeats ids or crashes the engine

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of the statement guard
- Test: `tests/regressions/test_one_statement_evicts_its_sequence.py`
- Known issue: One MERGE or UPDATE that calls `nextval`, also as a default, and whose undo data exceeds the engine's memory can crash the engine, or repeat ids after a failover. Send `SELECT nextval(...)` first in the same transaction.

## Symptom

With 128 MiB, a MERGE of 4 million rows was acknowledged, and stored ids up to 10039798. After a failover, `nextval` returned 10012420. An UPDATE with a conditional `nextval` did the same, or ended the engine with SIGSEGV. Each was alone in its transaction. Both pass if the script begins with `SELECT nextval(...)`. 0.3.0 has the bug too.

A script that began with an INSERT of no rows, and then used the sequence around a large UPDATE, repeated ids in one of three runs.

## Cause

`SequenceUndo::check_statement` (crates/engine/src/executor/sequence_undo.rs) takes a sequence for safe if a statement names it before the transaction has undo data. That statement may call it late, or never.

## Fix

Not attempted yet. Suggested: create the sequence's undo entry before such a statement, even if that skips a value. Otherwise, count an UPDATE or a MERGE as undo data before it runs, and take a sequence for safe only after its counter has moved.

## Cost

Not measured.
