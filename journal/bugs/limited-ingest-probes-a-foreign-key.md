# A limited token's ingest probes a forbidden table's keys

- Id: answers-28
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_limited_ingest_probes_a_foreign_key.py`

## Symptom

INSERT is refused. An ingest succeeds or fails with a constraint error, according to the forbidden table's rows.

## Cause

crates/gateway/src/sequencer/transaction/operation.rs analyzes the equivalent INSERT only if the table has triggers.

## Fix

A limited token's ingest into a table with any key is analyzed as the equivalent INSERT.

## Cost

One more analysis for each such ingest, which the engine caches. Not measured.
