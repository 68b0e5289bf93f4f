# Without a metadata leader, opens of `latest` hang for minutes

- Id: availability-18
- Section: availability
- Rank: 2
- Status: open
- Found by: models that tested the mounts and checked recorded histories under faults
- Test: `tests/regressions/test_latest_hangs_without_a_leader.py`
- Known issue: In a metadata outage that outlasts a mount's lease, each open of `latest` waits 30 s for every caller ahead of it, instead of 15 s, and ignores SIGKILL. Restore the quorum, or raise `lease_duration`.

## Symptom

Of six concurrent opens, some still waited after 100 s.

## Cause

`Database::get_pool` (crates/mount/src/database/mod.rs) holds `acquisition_lock` during a call of 30 s, and each waiter then makes its own. The 15 s cover only the later `resolve_latest`.

## Fix

Not attempted yet. Suggested: put one deadline of 15 s around all of `resolve_link`, and let waiters share one attempt.

One test stands for `latest_timeouts_add_up` and `latest_hangs_without_leader`, with the stricter bound of the two.

## Cost

Not measured.
