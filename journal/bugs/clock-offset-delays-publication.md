# A gateway whose clock is ahead delays a publication beyond 15 s

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that compared the documents' promises
- Test: `tests/regressions/test_clock_offset_delays_publication.py`

## Symptom

The guarantees allow wall clocks to jump, but the architecture page asked for clocks within 2 s. With the gateway an hour ahead, a checkpoint of 8 s and `readiness_timeout = "10s"`, the leader waited the whole 10 s for a blocked query service. That breaks P3's 15 s.

## Cause

`get_schedule` (`crates/metadata/src/service/snapshots.rs`) took a seal's age from the leader's wall clock and the gateway's `sealed_at`.

## Fix

The gateway already reports each seal's start every 250 ms. The leader now also measures the time since the first such report on its monotonic clock, and uses the larger age.
A leader that is elected during a seal, or one with a gateway of 0.3.0, lacks the earlier reports. It can still wait up to `readiness_timeout` too long, if the clocks also differ.

[What remains of this](new-leader-delays-a-publication.md) is open.

## Cost

The age now includes the time before the cut, so the readers of a seal that has taken over 11 s in all get less time to prepare. No format or protocol changed.
