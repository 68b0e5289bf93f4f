# dlt stores a file twice if no gateway answers for over two minutes

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_dlt_repeats_a_file_after_a_long_outage.py`

## Symptom

The only running gateway died before it acknowledged a Parquet file's INSERT, and returned after 150 s. dlt reported a load without failed jobs, and each row of the file was stored twice. After 10 s, each was stored once.

## Cause

`_fetch_committed_result` (`dbapi/session.py`) gives up after the fixed 120 s, and raises a `duckdb.ConnectionException`. dlt takes that for transient, and runs the job again with a new key. [The earlier fix](lost-session-hides-a-stored-write.md) notes this limit, but no user document does.

## Fix

While no gateway answers, no client can know the outcome, so the load must fail. If dlt's DuckDB client is on the stack, `execute` raises an error that may follow an effect as an `OutcomeUnknownError` that is a `duckdb.ProgrammingError` (`dbapi/dlt_errors.py`).
dlt takes that for terminal, fails the run with "the outcome is unknown", and keeps the package. That covers the INSERT of a Parquet file and the COMMIT of `insert_values`. Other callers get the same classes as before.
A session that was lost while its transaction began also had `is_outcome_unknown`, which would have made dlt fail after an ordinary failover. It now reports no effect.

Rejected:

- Waiting for as long as the key is retained would block each statement for up to 55 minutes instead of 120 s, and only move the limit.
- One class for all callers: the only `duckdb.ConnectionException` that dlt takes for terminal would also be a `duckdb.CatalogException`, which programs take for a missing table.
- Reusing the key for the next statement with the same text would silently skip a write that a user repeats on purpose, such as an increment.

From their source, not from a test: dbt-duckdb repeats a statement only with `retries` in the profile, and then by default only after an `IOException`. SQLMesh's evaluator repeats only a table's migration, as on a file, and the package's adapter only a transaction that has certainly not committed.

The test shortens the timeout of the key's check to 1 s.

## Cost

A load with `merge`, which dlt could repeat safely, also fails after such an outage. The next run repeats the job, as after any failed load. The check depends on the name of dlt's module, which the test covers.
