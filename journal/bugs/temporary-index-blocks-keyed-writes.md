# One session's temporary table with a key stops all writes to indexed tables until the session ends

- Id: new
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of commits, keys and restores
- Test: `tests/regressions/test_temporary_index_blocks_keyed_writes.py`
- Known issue: If the keys or indexes of temporary tables exceed `--engine-memory-limit`, all clients' writes to indexed tables fail until those tables are dropped or their sessions end. Give large temporary tables no key.

## Symptom

With a limit of 64 MB, a session inserted a million text keys into a temporary table. Another client's insert of one row into an empty keyed table then failed with "keys and indexes take 124518400 bytes of memory ... retry after the next seal".
Two seals changed nothing. The insert succeeded once the session was closed.

On 0.3.0 the session's insert ended the engine after 460,000 keys, and other writes went on after that failover. So [growing-index-halts-the-database.md](growing-index-halts-the-database.md) has replaced a failover with a refusal that lasts as long as the session.

## Cause

`MemoryLimit` (`crates/engine/src/database/memory_limit.rs`) counts all `ART_INDEX` memory, and raises the statements' limit with it. No checkpoint or reopen releases a temporary index.
`StatementExecutor` (`crates/engine/src/executor.rs`) calls `admit_write` only if a statement writes to the database, so the temporary table itself is never refused, and grows to twice the limit.

## Fix

Not attempted yet. Suggested: refuse writes to indexed temporary tables at a lower threshold than others, such as half of the limit, and name temporary tables in the error.

## Cost

Not measured.
