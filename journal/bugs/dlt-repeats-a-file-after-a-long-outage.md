# dlt stores a file twice if no gateway answers for over two minutes

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_dlt_repeats_a_file_after_a_long_outage.py`
- Known issue: If a gateway fails during the commit of a dlt load with the disposition `append`, and none answers for 120 s, dlt loads that file again and reports success. Use `merge` with a key, or check for duplicates after such an outage.

## Symptom

The only running gateway died before it acknowledged a Parquet file's INSERT, and returned after 150 s. dlt reported a load without failed jobs, and each row of the file was stored twice. After 10 s, each was stored once.

## Cause

`_fetch_committed_result` (`dbapi/session.py`) gives up after the fixed 120 s, and raises a `duckdb.ConnectionException`. dlt takes that for transient, and runs the job again with a new key. [The earlier fix](lost-session-hides-a-stored-write.md) notes this limit, but no user document does.

## Fix

None. While no gateway answers, no client can know the outcome, and the package says so. Three changes were considered, and none was built:

- Waiting for as long as the key is retained would block each statement for up to 55 minutes instead of 120 s, and only move the limit.
- An exception that dlt takes for terminal cannot also be a `duckdb.ConnectionException`, which programs catch and dlt takes for transient. dlt would then give up a file that may not be stored.
- Reusing the key for the next statement with the same text would silently skip a write that a user repeats on purpose, such as an increment.

The test shortens the timeout of the key's check to 1 s.

## Cost

None.
