# Stock ADBC fails after about 200 keyed writes on one cursor

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that reviewed the design
- Test: `tests/regressions/test_adbc_cursor_exceeds_the_header_limit.py`
- Known issue: Stock ADBC resends every earlier `idempotency-key` of a cursor, so after about 200 keyed writes on one cursor the next fails with an obscure transport error. Use a new cursor for each keyed write.

## Symptom

With keys of 32 characters, the 200th write on one cursor fails with "header list size to send violates the maximum size (16384 bytes) set by server". The first report had the 213th. The failed write has no effect.

## Cause

ADBC appends to a call header each time that its option is set. The headers then exceed hyper's default limit of 16 KiB for HTTP/2, which crates/rpc/src/http.rs does not change.

## Fix

Not attempted yet. A higher limit only delays the failure. Raise it, and refuse below it with an error that says to open a new cursor.

## Cost

Not measured.
