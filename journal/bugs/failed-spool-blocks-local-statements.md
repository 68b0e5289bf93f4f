# After an upload has filled `TMPDIR`, the connection's local statements raise `ResourceInUseException`

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_failed_spool_blocks_local_statements.py`

## Symptom

`INSERT INTO notes FROM large_frame` raises `OSError` when its spool cannot grow beyond 50 MiB, and stores nothing. The next INSERT of a one-row frame raises `ResourceInUseException`, until Python's garbage collector runs. The fault was a limit on file size, not a full disk.
A failure in the first 32 MiB, in a transaction or in a session with state leaves the connection usable. Release 0.3.0 does the same.

## Cause

`open_replayable` (clients/python/src/pagelayer/batches.py:160) interrupts the source only if the spool has no error, and nothing closes it. `Spool.error` has a traceback that refers to the spool, and that cycle presumably keeps the unfinished local result open.

## Fix

The statement closes each upload's stream when it ends (`Uploads.add`). A failure in the first 32 MiB had the same effect while the error was referenced, for example in its handler.

## Cost

None.
