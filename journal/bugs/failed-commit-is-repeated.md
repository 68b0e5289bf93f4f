# A COMMIT that fails after it has committed is repeated, so writes are stored twice

- Id: writes-6
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tried DuckDB's reported bugs on the cluster
- Test: `tests/regressions/test_failed_commit_is_repeated.py`

## Symptom

While one client's SELECT ran out of memory, other clients' statements and appends were stored twice, also with idempotency keys.

## Cause

DuckDB runs COMMIT as a query, which can fail to allocate its result after the transaction has committed. The engine took every error that was not fatal for a rollback.
Autocommit, group commits and the applier then repeated the write.

Reading DuckDB's `MetaTransaction::Commit` showed a second case. It commits temporary objects first, and keeps them if the database's commit fails, for example on a key conflict.
A retried script then repeated its write to a temporary table.

## Fix

The engine decides once (`executor/commit.rs`), for every caller, including staged loads and partition merges. "Failed to commit", or a ROLLBACK that finds the transaction, proves a rollback.
A memory-limit error without either is a success: by DuckDB's source, only a completed commit ends the transaction without that text. Anything else is fatal, so recovery decides.
Making the second case fatal too would be simpler, but any client's SELECT could then cause failovers.

ROLLBACK can run out of memory in the same two ways, and only the first one is evidence. So it runs with 16 MiB above the limit, set through the C API, which needs no query. A failed BEGIN is rolled back too.

A failed commit that has changed temporary objects is not repeated on its connection. Its session is lost, unless the script has created all of its state ([script-with-temporary-table-is-not-retried.md](script-with-temporary-table-is-not-retried.md)).

The first form of the test, with a growing `list()` as in the original scripts, passed on 0.3.0 after 40 s. Queries that ask for the whole limit at once made 0.3.0 fail in 3 of 3 runs of 20 s. The test is still a race.
A runaway query can still make a commit fail inside DuckDB's flush, which costs a failover and no data.

## Cost

A session is lost where its script was retried before. Speed: not measured.
