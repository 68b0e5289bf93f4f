# A JDBC script that reads an older snapshot cannot reset it, and leaves its connection there

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of the query service's reuse and its PostgreSQL port
- Test: `tests/regressions/test_pipeline_cannot_reset_its_snapshot.py`
- Known issue: On the PostgreSQL port, a JDBC script or a pipeline fails at `RESET snapshot` or `RESET ALL` after a query, and the connection keeps the older snapshot. Send the reset by itself, or use `SET LOCAL snapshot`.

## Symptom

A regression of [the pipeline's transaction](pipeline-reads-several-snapshots.md). The JDBC script `SET snapshot = '4'; SELECT count(*) FROM events; RESET snapshot` works on 0.3.0.
Now it fails with "the transaction reads snapshot 4", and the connection's later queries silently read snapshot 4. `SELECT ...; RESET ALL` fails too.
So does a single `SELECT set_config('snapshot', ...)` that a Flush follows. In one simple Query message, the first script also fails on 0.3.0.

## Cause

`may_begin_implicitly` (crates/frontend/src/postgres/connection.rs) now opens a transaction, in which `create_selector_error` (crates/query/src/session/request.rs) refuses another selector. The failure does not undo the first `SET`.

## Fix

Not attempted yet. In an implicit transaction, end the transaction before a change of `snapshot`, or apply the change at its end and refuse only a later query.

## Cost

Not measured.
