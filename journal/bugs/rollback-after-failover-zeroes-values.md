# After a failover, a rolled-back update turns acknowledged values into 0

- Id: writes-4
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the replay with generated programs
- Test: `tests/regressions/test_rollback_after_failover_zeroes_values.py`

## Symptom

An `UPDATE` filled sealed NULLs with the value of their neighbors, and the gateway was replaced. When another update of those rows failed or was rolled back, they became 0 or false,
also in the next snapshot. While it was open, other statements read 0.

## Cause

Compression stores a neighbor's value under a NULL. The replay compares the new value with that hidden one, and applies only the validity. A later update takes its undo image
from the checkpointed row, which is NULL, and so records 0.

## Fix

A term that has replayed a WAL checkpoints without a vacuum before its first statement, so no client meets a replayed state.

The first version ran that checkpoint in the sequencer's recovery. Its failure there would have counted as no rejection, so the gateways would have retried forever, and never halted for `recover`.
It now runs beside the engine's start, and fails as a replay does.

## Cost

A takeover with a WAL takes one more checkpoint. No format changes.
[wal-replay.md](../wal-replay.md#what-the-added-checkpoints-cost) has the measurements.
