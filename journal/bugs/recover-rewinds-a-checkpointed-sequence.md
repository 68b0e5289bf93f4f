# `recover` rewinds a sequence that a checkpointed commit has advanced

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_recover_rewinds_a_checkpointed_sequence.py`
- Known issue: `recover` can return a sequence to values that a migration has used since the last snapshot. Check each sequence, and advance it with `setval`, before the jobs resume.

## Symptom

`ALTER TABLE orders ADD COLUMN id BIGINT DEFAULT nextval('ids')` stores the id 1. After `recover`, `nextval` returns 1 again, although the commit's records were readable and the runbook says that their counters are kept.
So does a `nextval` in a transaction that adds a column. An `UPDATE` with `nextval` lost its counter in one run and kept it in four others, which was not explained.
This is a variant of [sequence-repeats-after-recover](sequence-repeats-after-recover.md).

## Cause

Inferred: such a commit becomes durable by a checkpoint, so `add_counters` (crates/gateway/src/volume/unsealed.rs) finds no entry of it in the WAL.

## Fix

Not attempted yet. Log the counters of the used sequences in the commit's record.

## Cost

Not measured.
