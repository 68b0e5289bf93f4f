# dlt stores a file twice after a failover

- Id: clients-5
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_lost_session_hides_a_stored_write.py`

## Symptom

A successful dlt job left 4,100 rows with 4,000 distinct ids.

## Cause

dlt sets `search_path`, so its sessions have state. After a lost reply, `connect` raised `SessionLostError` without checking the write's key, and discarded the key. dlt runs a load again after such an error.

## Fix

The session checks the key on a new connection, as it does for a COMMIT. If the write is stored, it repeats the request there to get the duplicate's row count, and returns. The next call reports the lost session.
Otherwise the check takes the key, and the error says that the call had no effect.

If no gateway answers for 120 s, the error has `is_outcome_unknown` and the key. No client can know the outcome then, and a tool that retries every error can still repeat the write.

## Cost

A statement that loses its session in a failover waits for the next gateway, for up to 120 s instead of 5 s.
