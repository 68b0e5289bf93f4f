# A proxy that retries applies an HTTP write without a key twice

- Id: writes-38
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_proxy_repeats_http_write.py`
- Known issue: A proxy that repeats requests, such as HAProxy with `retry-on empty-response`, can apply an HTTP write twice if a gateway dies before its reply. Send an `idempotency-key` header, or turn those retries off.

## Symptom

The standby forwards an UPDATE, and is killed after the commit. The client gets one acknowledgment, and the balance is 200 instead of 100.

## Cause

The proxy has seen no byte of a reply, so it repeats the request, as it would for any HTTP server.

## Fix

Not attempted yet. Send the headers before the write runs and the outcome in the body, or refuse writes without a key by a setting.

## Cost

Not measured.
