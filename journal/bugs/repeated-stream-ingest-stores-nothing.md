# The documented repeat of a stream's ingest stores no rows

- Id: clients-7
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_repeated_stream_ingest_stores_nothing.py`

## Symptom

After `OutcomeUnknownError`, the same call with the error's key returned, and `mode="replace"` left an empty table.

## Cause

The spool was deleted when the first call ended, so the repeat sent the exhausted reader. A repeat after any other error did the same.

## Fix

A `RecordBatchReader` keeps its spool until an ingest of it succeeds, on any writer. A reader that was stored or only partly read is refused.
For other objects, such as a new reader of an exhausted generator, a writer refuses a repeat whose row count differs from that of the key's uncertain ingest.
A new reader with a new key, or in a new writer, was [a separate bug](exhausted-generator-empties-a-table.md).

## Cost

The spool of a failed ingest stays in `TMPDIR` until its reader is dropped.
