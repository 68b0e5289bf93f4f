# A DELETE that runs out of memory leaves rows that cannot be deleted

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that tested the gateway's commits
- Test: `tests/regressions/test_failed_delete_leaves_undeletable_rows.py`
- Known issue: After a DELETE has run out of memory, a later DELETE of its rows can fail with "Conflict on tuple deletion" until the gateway seals while no transaction or query is open. Retry it then. Recreate a temporary table.

## Symptom

A DELETE failed while the strings of a failed UPDATE filled the engine. After a seal had freed that memory, `TRUNCATE` still failed with a conflict, without any other client, until a failover. 0.3.0 has the bug too.

## Cause

DuckDB 2.0.1 marks the rows of a vector as deleted before it allocates their undo entry (`VersionDeleteState::Flush`). If that allocation fails, the rollback misses them.
The marks are those of a transaction that never commits, so reads and checkpoints ignore them.

## Fix

Partly fixed. After any request has run out of memory, such a conflict starts a seal, and the engine reopens the database after its checkpoint (`crates/engine/src/writer/reopen.rs`). So a retry succeeds, without a failover, and the error names the cause.
The finder's script now fails in its setup: it expects an error from the first DELETE, but the gateway's own retry succeeds after that seal. The tests keep a transaction open meanwhile.

A reopen needs a moment without any transaction or running query, and leaves temporary tables as they are. No SQL removes the marks. These were rejected on paper:

- A reopen after each statement that runs out of memory. It would spare one retry, but most such statements leave no marks, and each reopen empties the engine's cache.
- A failover after each such DELETE, or rolling back the open transactions. Either fails other clients.

## Cost

After a request has run out of memory, a real conflict of two deletions starts a seal too, until one reopen has succeeded. Not measured.
