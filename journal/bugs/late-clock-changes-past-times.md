# One seal while the gateway's clock is behind changes the snapshot of past times

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested retention
- Test: `tests/regressions/test_late_clock_changes_past_times.py`

## Symptom

The gateway's clock was an hour behind for two seals. `at/TIME` of the hour before, which had named two earlier snapshots, then gave the rows of the later one, also after the clock was corrected.

## Cause

`find_by_time` returns the newest snapshot with `sealed_at` at or before the time, and `sealed_at` was the gateway's time, unchecked.

## Fix

If a new snapshot's time is before the previous one's, and that is not in the metadata leader's future, two clocks contradict the gateway. The leader then stores its own time, [unless that is ahead](leader-clock-erases-history.md). It does so before the proposal, so followers of 0.3.0 apply the same record.
Raising the time to the previous one's was not chosen: one seal with a clock that is a year ahead would then fix all times for a year.
A clock that is behind by less than the time since the previous seal has only the leader's against it, and either may be wrong. That time is kept.

A corrected time is in the late gateway's future, so each failover restarted the seal interval, as a model that tested this fix found. A term that starts behind the newest snapshot now seals at once.

## Cost

A corrected time is that of the commit, which is after the cut. `pagelayer seal` makes one more call. `restore` and `import` print the gateway's time.
