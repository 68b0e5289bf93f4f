# One session's temporary table with a key stops all writes to indexed tables until the session ends

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of commits, keys and restores
- Test: `tests/regressions/test_temporary_index_blocks_keyed_writes.py`

## Symptom

With a limit of 64 MB, a session inserted a million text keys into a temporary table. Another client's insert of one row into an empty keyed table then failed with "keys and indexes take 124518400 bytes of memory ... retry after the next seal".
Two seals changed nothing. The insert succeeded once the session was closed.

On 0.3.0 the session's insert ended the engine after 460,000 keys, and other writes went on after that failover. So [growing-index-halts-the-database.md](growing-index-halts-the-database.md) has replaced a failover with a refusal that lasts as long as the session.

## Cause

`MemoryLimit` (`crates/engine/src/database/memory_limit.rs`) counts all `ART_INDEX` memory, and raises the statements' limit with it. No checkpoint or reopen releases a temporary index.
`StatementExecutor` (`crates/engine/src/executor.rs`) calls `admit_write` only if a statement writes to the database, so the temporary table itself is never refused, and grows to twice the limit.

## Fix

A write to an indexed temporary table is refused once indexes take three quarters of the limit. Its commit checks again, which covers one large statement and `CREATE INDEX`. `DROP TABLE` is never refused.

Half of the limit was suggested. But a seal may leave up to half to the database's own indexes, so small temporary tables could have been refused for good.

## Cost

DuckDB reports one total for all indexes. So the database's indexes can also cause that refusal, until the seal that it starts. Speed: not measured.
