# The repeat of an ingest with a new reader of an exhausted generator stores nothing

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that read the Python package
- Test: `tests/regressions/test_exhausted_generator_empties_a_table.py`

## Symptom

An ingest of `RecordBatchReader.from_batches(schema, generator)` fails. The job builds a new reader of the same generator and calls again, with another key or writer. That succeeds without rows, and `mode="replace"` empties the table.

## Cause

The [earlier fix](repeated-stream-ingest-stores-nothing.md) knew only the same reader, or the same key in the same writer.

## Fix

The process remembers each table, by token and name, whose last ingest of a stream has failed after it may have read rows. A stream without rows is refused for it until an ingest succeeds.
An empty stream after a successful ingest, or for another table, cannot be told from an empty source, and is stored.

## Cost

A source that really is empty after such a failure must be passed as an empty table.
