# A lost session can go unnoticed beyond 262,144 records

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that listed the limitations that the journal admits
- Test: `tests/regressions/test_lost_session_is_unnoticed_beyond_the_record_limit.py`
- Known issue: After 262,144 later Flight SQL sessions with state were left unclosed, a lost ADBC session that is over an hour old can go unnoticed, so its unqualified names write to other tables. Close connections, and qualify table names.

## Symptom

A session has a temporary table `events`, and its driver has missed the header update. With 262,144 later records, a new gateway stores its ingest in the stored table; with a few less, it refuses it. A first attempt did not reproduce it, because an ordinary idempotency key also protects the session for its first hour. The test adds the later records to an exported file, and imports that. Opening real sessions ran at 180 a second on a loaded machine, and was stopped at 16,000.

## Cause

`SessionKeys` (crates/gateway/src/sequencer/commit/session_keys.rs) drops the oldest record beyond the limit. The session is then protected only by a flag in the client's header, whose update ADBC loses about once in 100 times.

## Fix

Not attempted yet. Keep a durable bound of the dropped records, and treat an unknown session from before it as lost; that needs session ids that show their age. Or refuse new state at the limit.

## Cost

Not measured.
