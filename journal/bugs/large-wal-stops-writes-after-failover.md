# A failover beside a long transaction stops writes until the whole WAL is replayed

- Id: availability-4
- Section: availability
- Rank: 2
- Status: open
- Found by: models that reproduced the admitted limits and followed other testers' leads
- Test: `tests/regressions/test_large_wal_stops_writes_after_failover.py`
- Known issue: A failover while a transaction has stayed open beside loads of an indexed table stops writes until the new gateway has replayed the whole WAL, which can take half a minute or more. Keep transactions short.

## Symptom

A transaction stayed open for 50 s while a job loaded an indexed table. After a kill of the gateway, writes failed for over a minute.

## Cause

The transaction blocks checkpoints, so the new gateway replays the whole WAL. A start is abandoned after twice `--stall-timeout` (crates/gateway/src/term/active.rs), and begins again from nothing with a doubled limit.

## Fix

Partly fixed. A start's timeout now counts only the time in which its engine uses less than a twentieth of a core (`watch_start`), up to 60 timeouts in all. So a replay runs once, while a paused engine, or one without storage, still gives way.
The engine's reads would not show progress, because it builds indexes without any.

The whole WAL is still replayed. Starting from the last fork needs another recovery point: the engine's later WAL refers to row ids and blocks of its own file, not of the fork's. That was not attempted.

The index takes nearly all of the time. In plain DuckDB, a WAL of 2 million random text keys (72 MB) opened in 6.4 s with a primary key and in 0.3 s without; the load itself took 9.1 s (one run, on a loaded machine).
So reading the WAL faster gains little. The next attempt should have the standby replay the WAL ahead of a failover, or recover from the fork and log statements from there on. Each is a redesign.

Both scripts still miss their bound of 15 s: in one run each on a loaded machine, writes resumed after 33 s with 3.9 million rows, and after 34 s with 8 million. The tests do not port that bound.

## Cost

An engine that loops in its replay is abandoned after 20 minutes instead of 20 s. Not measured.
