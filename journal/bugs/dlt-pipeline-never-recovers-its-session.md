# After a failover or an idle hour, every later run of a dlt pipeline fails

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_dlt_pipeline_never_recovers_its_session.py`
- Known issue: After a failover, or an hour without a call, every run of a dlt pipeline fails with "the session lost its settings". Create the pipeline again with a new `pagelayer.connect` for each run and each retry.

## Symptom

A pipeline is created as in the manual. After one failover, each `load()` and `run()` fails, although the cluster is healthy. The same happens without a fault once the pipeline has been idle for `--session-idle-timeout` (tested with 4 s), as in a process that loads every few hours. Release 0.3.0 fails after the idle time too.
No row is lost or repeated: with a new connection for each retry, 60 loads under 30 failovers stored each row once.

## Cause

dlt works on cursors, but `borrow_conn` also runs `SET search_path` on the connection that it was given, whenever no cursor is open. That session therefore has state, and once it is lost `check_usable` (clients/python/src/pagelayer/dbapi/session.py:177) refuses every statement, also the `SET` that would create the state again.

## Fix

Not attempted yet. Keep `search_path` in the client and apply it to each new session, as is done for `TimeZone`.

## Cost

Not measured.
