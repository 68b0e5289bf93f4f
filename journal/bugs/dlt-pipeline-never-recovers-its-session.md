# After a failover or an idle hour, every later run of a dlt pipeline fails

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_dlt_pipeline_never_recovers_its_session.py`

## Symptom

A pipeline is created as in the manual. After one failover, each `load()` and `run()` fails, although the cluster is healthy. The same happens without a fault once the pipeline has been idle for `--session-idle-timeout` (tested with 4 s), as in a process that loads every few hours. Release 0.3.0 fails after the idle time too.
No row is lost or repeated: with a new connection for each retry, 60 loads under 30 failovers stored each row once.

## Cause

dlt works on cursors, but `borrow_conn` also runs `SET search_path` on the connection that it was given, whenever no cursor is open. That session therefore has state, and once it is lost `check_usable` (clients/python/src/pagelayer/dbapi/session.py:177) refuses every statement, also the `SET` that would create the state again.

## Fix

If the search path was a lost session's only state, `USE` or `SET search_path` creates all of it again, so that statement now opens a new session. If it fails, the session stays lost, because DuckDB would keep the earlier path. Local settings, which dlt sends first, do not need the lost path.

Applying the old path to each new session was not chosen: it would change the documented error of every connection with `USE`, and must fail somehow if the schema has been dropped.

## Cost

None.
