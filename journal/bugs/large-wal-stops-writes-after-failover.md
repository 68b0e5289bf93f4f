# A failover beside a long transaction stops writes for over a minute

- Id: availability-4
- Section: availability
- Rank: 2
- Status: open
- Found by: models that reproduced the admitted limits and followed other testers' leads
- Test: `tests/regressions/test_large_wal_stops_writes_after_failover.py`
- Known issue: A failover while a transaction has stayed open beside loads of an indexed table can stop writes for over a minute, because the new gateway replays the whole WAL. Keep transactions short.

## Symptom

A transaction stayed open for 50 s while a job loaded an indexed table. After a kill of the gateway, writes failed for over a minute.

## Cause

The transaction blocks checkpoints, so the new gateway replays the whole WAL. A start is abandoned after twice `--stall-timeout` (crates/gateway/src/term/active.rs), and begins again from nothing with a doubled limit.

## Fix

Not attempted yet. Suggested: do not abandon a start that makes progress, and start from the last fork.

The test shows the abandoned start, with `--stall-timeout=500ms` on the standby. It stands for `large_wal_stops_writes_after_failover` and `large_wal_stops_writes`, but does not port their bound of 15 s on the write gap, which depends on the machine's speed.

## Cost

Not measured.
