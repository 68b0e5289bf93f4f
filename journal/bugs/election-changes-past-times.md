# With a late gateway clock, a seal after an election changes the snapshot of past times

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of nodes and mounts
- Test: `tests/regressions/test_election_changes_past_times.py`

## Symptom

The newest snapshot was 20 s old, the metadata leader restarted, and the gateway's clock was set back an hour. The next snapshots got times 20 s in the past. `at/TIME`, which had given version 0, gave version 2. Without the election it did not change. From reading, the fix of [leader-clock-erases-history](leader-clock-erases-history.md) reopened this case of [late-clock-changes-past-times](late-clock-changes-past-times.md).

## Cause

`correct_seal_time` (crates/metadata/src/service/time_lookup.rs) compares the leader's clock with the previous `sealed_at` plus that snapshot's monotonic age. The age restarts at an election, so an exact clock appears to be ahead.

## Fix

A new leader cannot tell an old snapshot from its own clock being ahead, and trusting that clock would let retention delete the history again. So if the age does not confirm its clock, it asks the other voters for theirs,
and takes the latest time that a majority has reached. One wrong clock cannot decide that. The same covers a previous snapshot whose seal took over 15 s, and a clone's first one, whose ages were too low as well.

A leader that has proposed the last two snapshots also knows an upper bound of the age, because a cut follows the previous commit. It rejects a majority beyond that bound, so metadata nodes that share a wrong time source do not erase the history.
Without the bound, a majority that is ahead is believed. Without a majority of answers, or with a single metadata node, no second clock confirms the leader's, and the time stays the lower bound.

## Cost

Protocol: the method `metadata.get_wall_time`, which a node of 0.3.0 refuses. While the gateway's clock is behind and a metadata node does not answer, a commit can take 1 s longer.
