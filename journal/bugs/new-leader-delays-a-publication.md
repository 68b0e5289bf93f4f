# A leader that is elected during a slow seal can delay its publication, if the gateway's clock is ahead

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_new_leader_delays_a_publication.py`
- Known issue: If the metadata leader changes during a slow seal, or the gateway runs 0.3.0, and the gateway's clock is ahead, a publication can wait up to `readiness_timeout` too long for a blocked reader. Keep the clocks synchronized.

## Symptom

The gateway's clock was an hour ahead, a checkpoint took 12 s, and the leader was killed in the middle of it. The new leader waited the whole `readiness_timeout` of 5 s for a blocked query service, although the seal was already 12 s old.

## Cause

Such a leader lacks the earlier reports of the seal, so it takes the seal's age from the two wall clocks. This remains after [an earlier fix](clock-offset-delays-publication.md).

## Fix

Not attempted. The commit would have to carry the seal's monotonic age, which needs a second version of that request beside the one of 0.3.0. A separate report would not do, because the retried commit can reach the new leader first.
A new leader could instead publish its first snapshot without any wait, but then every election would leave all readers cold once, also with exact clocks. The delay is at most `readiness_timeout`, which is 1 s by default.

## Cost

None.
