# Inserts into a keyed table halt the database once its index outgrows the memory limit

- Id: writes-9
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_growing_index_halts_the_database.py`

## Symptom

With a limit of 128 MB and about a million text keys, each insert caused a failover. With smaller batches, the gateway halted with `replay_rejected`.

## Cause

DuckDB pins every index page that it has loaded. A checkpoint releases only those that it writes. A commit copies the transaction's own index into the table's, and running out of memory there is fatal.
Inserts that just fitted were acknowledged, and then no checkpoint or replay of them fitted.

## Fix

The engine measures index memory after statements, and owns DuckDB's limit (`database/memory_limit.rs`). Statements keep a quarter of the limit beside the indexes. A commit that may load many index pages gets 2.5 times the limit, and a checkpoint or replay 3 times.
Writes to indexed tables are refused while indexes take the whole limit, which 0.3.0 could reach only during a seal. The refusal starts a seal, and the engine reopens the database after its checkpoint, which releases the pages.

Raising the limit for every commit was rejected from the source: each change flushes the allocator, and a runaway query would take the reserve.

A database that 0.3.0 had halted in this way started with this build and the same limit, with all 1,071,496 acknowledged rows (one run).

A batch must still fit: with random keys it loads about one page of 256 KiB for each row, up to the whole index.

## Cost

With large indexes the engine can use 3 times `--engine-memory-limit`, instead of 2. One catalog query for a large commit, and at most one `duckdb_memory()` query in 20 ms. Speed: not measured.
