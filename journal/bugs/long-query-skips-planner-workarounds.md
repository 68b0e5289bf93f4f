# A long `CREATE TABLE AS` or `INSERT ... SELECT` stores wrong rows

- Id: new
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the gateway's writes and the storage nodes
- Test: `tests/regressions/test_long_query_skips_planner_workarounds.py`

## Symptom

A query with `extract(year FROM time) = 2020` on a TIMESTAMP_NS column stored 0 of 366 rows, if a seal moved it to a second engine. A semi join stored 205 invented values for NULLs. A short run of the same statement was right,
unless it called `nextval`. Release 0.3.0 has no workarounds at all.

## Cause

The second engine ran `CREATE TABLE result AS` with the query as a trusted statement, and only a client's statement gets the workarounds for DuckDB's planner. A statement with a sequence function skipped them, to avoid another binding.

## Fix

The second engine has a request of its own, `StoreQuery`, which approves the query and applies its workarounds. The fix of [extract-from-nanoseconds-matches-no-row](extract-from-nanoseconds-matches-no-row.md) covers `nextval`.

## Cost

The protocol between a gateway and its engine has version 4, so both programs must be replaced together. The query is analyzed once more.
