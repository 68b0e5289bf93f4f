# Pins does not name a client that keeps an old snapshot with autocommit queries

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that watched the status page in a browser
- Test: `tests/regressions/test_pins_omit_autocommit_client.py`
- Known issue: The status page's Pins omits the token and address of a client that keeps an old snapshot with short autocommit queries, by `SET snapshot` or the header. A client is listed while it has a transaction open.

## Symptom

A client ran `SET snapshot` and then several queries a second. In 40 of 40 samples, the status showed the pin, but not the client. The same client is listed while it has a transaction open.

## Cause

`createClientPinRows` (crates/cli/src/monitoring/status.js) takes the clients from `statements`, which has only what is running when the service reports. The service keeps the snapshot open between the queries.

## Fix

Not attempted yet. Suggested: report the recent clients of each open snapshot. The test reads `statements`, so it must follow if they get a field of their own.

## Cost

Not measured.
