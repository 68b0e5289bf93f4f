# A limited token's ingest probes a forbidden table's keys

- Id: answers-28
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_limited_ingest_probes_a_foreign_key.py`
- Known issue: A limited token can ingest into a table whose foreign key references a table outside its patterns, and learns from the result which keys exist there. Do not grant such a table alone.

## Symptom

INSERT is refused. An ingest succeeds or fails with a constraint error, according to the forbidden table's rows.

## Cause

crates/gateway/src/sequencer/transaction/operation.rs analyzes the equivalent INSERT only if the table has triggers.

## Fix

Not attempted yet. Also analyze it for a limited token if the table has a foreign key.

## Cost

Not measured.
