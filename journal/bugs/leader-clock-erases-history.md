# A metadata leader whose clock is ahead erases the hourly history

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of nodes and mounts
- Test: `tests/regressions/test_leader_clock_erases_history.py`

## Symptom

The leader's clock was 30 days ahead, and the gateway's stepped back by under 4 s. That snapshot and all later ones got the leader's time, and retention deleted the hourly snapshots. This is a regression of [late-clock-changes-past-times](late-clock-changes-past-times.md).

## Cause

`correct_seal_time` trusted any leader that was not behind the previous snapshot. Retention bounds the leader's clock by the newest `sealed_at`, which was then the same clock.

## Fix

The leader uses its time only if that is within 15 s of the previous `sealed_at` plus that snapshot's monotonic age. Otherwise it stores that sum.

## Cost

The age counts from a leader's election at the earliest, so after one, a corrected time [was too early](election-changes-past-times.md).
