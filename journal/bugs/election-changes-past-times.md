# With a late gateway clock, a seal after an election changes the snapshot of past times

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of nodes and mounts
- Test: `tests/regressions/test_election_changes_past_times.py`
- Known issue: If the gateway's clock is behind the newest snapshot's time, and the metadata leader has changed since that snapshot, new snapshots get too early a time, and `at/TIME` can return rows written after `TIME`. Keep the clocks synchronized, or read by snapshot id or tag.

## Symptom

The newest snapshot was 20 s old, the metadata leader restarted, and the gateway's clock was set back an hour. The next snapshots got times 20 s in the past. `at/TIME`, which had given version 0, gave version 2. Without the election it did not change. From reading, the fix of [leader-clock-erases-history](leader-clock-erases-history.md) reopened this case of [late-clock-changes-past-times](late-clock-changes-past-times.md).

## Cause

`correct_seal_time` (crates/metadata/src/service/time_lookup.rs) compares the leader's clock with the previous `sealed_at` plus that snapshot's monotonic age. The age restarts at an election, so an exact clock appears to be ahead.

## Fix

Not attempted. A new leader cannot tell an old snapshot from its own clock being ahead. Trusting it, or undoing the earlier fix, would let retention delete the history again, which is worse. A fix could compare the clocks of a majority of the metadata nodes, which changes their protocol.

## Cost

None.
