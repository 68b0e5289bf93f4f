# After `recover`, a sequence with CYCLE returns values that it has just returned

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested writes
- Test: `tests/regressions/test_recover_misplaces_a_cycling_sequence.py`

## Symptom

A sequence up to 10 returns 8, 9, 10, 1 and 2. After `recover` it returns 10 instead of 3.

## Cause

[`recover` moved each sequence to its highest logged counter](sequence-repeats-after-recover.md).

## Fix

A sequence with `CYCLE` gets the counter with the highest usage count. That statement has an idempotency key, because a later term may repeat it.

## Cost

One key for each sequence that `recover` advances.
