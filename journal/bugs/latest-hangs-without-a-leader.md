# Without a metadata leader, opens of `latest` hang for minutes

- Id: availability-18
- Section: availability
- Rank: 2
- Status: fixed
- Found by: models that tested the mounts and checked recorded histories under faults
- Test: `tests/regressions/test_latest_hangs_without_a_leader.py`

## Symptom

Of six concurrent opens, some still waited after 100 s.

## Cause

`Database::get_pool` (crates/mount/src/database/mod.rs) holds `acquisition_lock` during a call of 30 s, and each waiter then makes its own. The 15 s cover only the later `resolve_latest`.

## Fix

One timeout of 15 s covers the wait for the lock, the lease and the confirmation of `latest`. Every other path that needs a lease has the same timeout.
One test stands for `latest_timeouts_add_up` and `latest_hangs_without_leader`, with the stricter bound of the two.

## Cost

A path of an id or a tag now waits 15 s for a lease, not 30 s.
