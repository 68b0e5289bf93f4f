# A JDBC script that reads an older snapshot cannot reset it, and leaves its connection there

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_pipeline_cannot_reset_its_snapshot.py`

## Symptom

A regression of [the pipeline's transaction](pipeline-reads-several-snapshots.md). The JDBC script `SET snapshot = '4'; SELECT count(*) FROM events; RESET snapshot` works on 0.3.0.
Now it fails with "the transaction reads snapshot 4", and the connection's later queries silently read snapshot 4. `SELECT ...; RESET ALL` fails too.
So does a single `SELECT set_config('snapshot', ...)` that a Flush follows. In one simple Query message, the first script also fails on 0.3.0.

## Cause

`may_begin_implicitly` (crates/frontend/src/postgres/connection.rs) now opens a transaction, in which `create_selector_error` (crates/query/src/session/request.rs) refuses another selector. The failure does not undo the first `SET`.

## Fix

Before a change of `snapshot`, an implicit transaction ends the backend's transaction and continues in a new one, with its local settings (`release_implicit_snapshot` in crates/frontend/src/postgres/session.rs).
So a script can also read several snapshots by name. The change is still refused after BEGIN, and after a statement that may have created a temporary object: without that object, its name could silently mean a stored table.
A script that fails before its reset keeps the snapshot that it set, as on 0.3.0.

## Cost

None outside a change of `snapshot`. Not measured.
