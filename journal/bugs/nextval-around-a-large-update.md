# `nextval` around a large UPDATE stores wrong values, repeats ids or crashes the engine

- Id: writes-30
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tried DuckDB's reported bugs on the cluster
- Test: `tests/regressions/test_nextval_around_a_large_update.py`
- Known issue: A transaction that calls `nextval` before and after an UPDATE whose undo data exceeds the engine's memory can store wrong values, crash the engine, or repeat ids after a failover. Run such an UPDATE in its own transaction.

## Symptom

The result varies by run: the engine crashes, or the script is acknowledged and `nextval` returns 2 after a failover although ids up to 1,001 are stored. One run also had 7 wrong values in the updated table.

## Cause

From the description of DuckDB's issue 29763, not traced here: DuckDB 2.0.1 keeps a pointer to the sequence's undo entry after its block is evicted. Later calls write through it into other buffers, and the WAL gets the first counter.

## Fix

Not attempted yet. Patch DuckDB. Logging the counters after such a commit (crates/gateway/src/sequencer/commit/sequences.rs) would fix only the repeated ids.

## Cost

Not measured.
