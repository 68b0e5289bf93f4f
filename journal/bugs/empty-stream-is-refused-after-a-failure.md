# After a failed ingest, a new stream without rows cannot replace the table

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_empty_stream_is_refused_after_a_failure.py`
- Known issue: Once the ingest of a stream has failed, the Python package refuses in that process to replace a table of that name with a stream that has no rows. Pass an empty Arrow table.

## Symptom

An ingest failed, and the next succeeded. A new stream without rows was then refused for the mode `replace` as "may be exhausted". A test had required that it succeeds, so this is a regression.

## Cause

The package does not tell an empty stream from the exhausted one of the failed ingest, and remembers the failure by the table's name. This remains after [an earlier fix](exhausted-generator-passes-after-another-ingest.md).

## Fix

None. Ending the refusal after a successful ingest let the exhausted stream empty the table.
No fix is possible in the package: both calls pass a new `RecordBatchReader` that yields no batch, and Arrow does not expose the iterator behind it. The two bugs demand opposite results for that call, and the refusal loses no rows.

## Cost

None.
