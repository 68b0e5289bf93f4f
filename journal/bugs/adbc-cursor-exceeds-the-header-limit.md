# Stock ADBC fails after about 200 keyed writes on one cursor

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that reviewed the design
- Test: `tests/regressions/test_adbc_cursor_exceeds_the_header_limit.py`

## Symptom

With keys of 32 characters, the 200th write on one cursor fails with "header list size to send violates the maximum size (16384 bytes) set by server". The first report had the 213th. The failed write has no effect.

## Cause

ADBC appends to a call header each time that its option is set. The headers then exceed hyper's default limit of 16 KiB for HTTP/2, which crates/rpc/src/http.rs does not change.

## Fix

The transport accepts 96 KiB of headers. Above 72 KiB, which is about 900 keys of 32 characters, a request is refused without an effect, and the error says to open a new cursor. No server can stop the driver from repeating the keys. A limit of 512 KiB failed at about 110 KB, because h2 also limits the number of CONTINUATION frames.

## Cost

A request can make a server buffer 96 KiB of headers instead of 16 KiB.
