# After an upload fails to write its temporary file, the connection refuses local statements

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the clients and connectors, and one that tried its lead
- Test: `tests/regressions/test_failed_upload_blocks_the_connection.py`

## Symptom

An INSERT from a DataFrame raises `OSError` because `TMPDIR` is full. Each later statement that reads local data raises `ResourceInUseException` for as long as that error is referenced, for example in its handler.

## Cause

`Uploads.add` (clients/python/src/pagelayer/dbapi/uploads.py) left the Arrow stream of the local query to the garbage collector. The traceback kept it, and an unfinished stream blocks its DuckDB connection.

## Fix

The statement closes each stream when it ends.

## Cost

None.
