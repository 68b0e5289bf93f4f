# A lost session can go unnoticed beyond 262,144 records

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that listed the limitations that the journal admits
- Test: `tests/regressions/test_lost_session_is_unnoticed_beyond_the_record_limit.py`

## Symptom

A session has a temporary table `events`, and its driver has missed the header update. With 262,144 later records, a new gateway stores its ingest in the stored table; with a few less, it refuses it. A first attempt did not reproduce it, because an ordinary idempotency key also protects the session for its first hour. The test adds the later records to an exported file, and imports that. Opening real sessions ran at 180 a second on a loaded machine, and was stopped at 16,000.

## Cause

`SessionKeys` (crates/gateway/src/sequencer/commit/session_keys.rs) drops the oldest record beyond the limit. The session is then protected only by a flag in the client's header, whose update ADBC loses about once in 100 times.

## Fix

No record is dropped any more. To keep their number small, a record is removed once the client's header shows the same fact: the state flag in any request, or a transaction in the request that ends one.
So only clients that vanish right after their first state or in their first transaction leave a record. At `--max-idempotency-keys` records, a new one is refused.

A bound by the age of sessions was rejected on paper: a session id has no room for a time beside its random bits, and old sessions without state would be lost too.

## Cost

About 20 bytes of memory and one row for each remaining record. Not measured.
