# `executemany` or a script of `connect` reports "no effect" in a failover although it has stored rows

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_lost_session_denies_stored_part_of_a_call.py`

## Symptom

After `USE raw`, the gateway dies before it acknowledges an `executemany` of 20 rows. The call raises `SessionLostError` with "the call had no effect" and `is_outcome_unknown` false, but 19 rows are stored. A job that connects again and repeats the call stores them twice. A script of two INSERTs likewise stores the first.
Without session state both calls succeed. Release 0.3.0 sets `is_outcome_unknown`, so this is a regression.

## Cause

[The fix for dlt](lost-session-hides-a-stored-write.md) lets a stored statement return, and leaves the lost session to the next one. `executemany` sends all rows but the last as one statement (clients/python/src/pagelayer/dbapi/connection.py:168), so that next statement belongs to the same call. `check_usable` (dbapi/session.py:177) then creates an error that knows nothing of the earlier statements.

## Fix

The executor counts each autocommit statement that may write, each batch and each committed transaction. If that count has grown during a call, `_guard_call` gives its `SessionLostError` `is_outcome_unknown`, and says that the first statements or rows are stored.

## Cost

None.
