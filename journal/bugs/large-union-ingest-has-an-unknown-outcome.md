# `Writer.ingest` of over 4 MiB with a union or list view column always fails

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_large_union_ingest_has_an_unknown_outcome.py`

## Symptom

A table of 600,000 rows with a sparse union or a list view raises `OutcomeUnknownError (driver_failed): arrow/ipc: unknown error while writing: ... slice bounds out of range`, at each repeat. The same rows in small batches of their own are stored. A sliced dense union fails too. No wrong value was seen, over 14 nestings of 13 types.

## Cause

`split_batches` (clients/python/src/pagelayer/batches.py:28) halves a batch with `slice`, and the IPC writer in ADBC 1.13's Go driver panics on a union or list view with an offset.

## Fix

`create_messages` copies each column that has a union or a list view, at any depth, so that it has no offset.

## Cost

One copy of such a column in the client. Not measured.
