# `recover` rewinds a sequence that a checkpointed commit has advanced

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_recover_rewinds_a_checkpointed_sequence.py`

## Symptom

`ALTER TABLE orders ADD COLUMN id BIGINT DEFAULT nextval('ids')` stores the id 1. After `recover`, `nextval` returns 1 again, although the commit's records were readable and the runbook says that their counters are kept.
So does a `nextval` in a transaction that adds a column. An `UPDATE` with `nextval` lost its counter in one run and kept it in four others, which was not explained.
This is a variant of [sequence-repeats-after-recover](sequence-repeats-after-recover.md).

## Cause

Such a commit becomes durable by a checkpoint, so `add_counters` (crates/gateway/src/volume/unsealed.rs) finds no entry of it in the WAL.

## Fix

Before a commit that needs a checkpoint, the gateway logs the counters of the sequences that it has used, as it does after each statement of an explicit transaction.
The `UPDATE` that lost its counter was not run again. Some updates need a checkpoint too, and those are covered.

## Cost

Such a commit makes three more engine calls and one more capture. Not measured.
