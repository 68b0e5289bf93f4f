# Pins does not name a client that keeps an old snapshot with autocommit queries

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that watched the status page in a browser
- Test: `tests/regressions/test_pins_omit_autocommit_client.py`

## Symptom

A client ran `SET snapshot` and then several queries a second. In 40 of 40 samples, the status showed the pin, but not the client. The same client is listed while it has a transaction open.

## Cause

`createClientPinRows` (crates/cli/src/monitoring/status.js) takes the clients from `statements`, which has only what is running when the service reports. The service keeps the snapshot open between the queries.

## Fix

A service reports each client that has selected a snapshot in the last 10 s, up to 256, among its statements: with a text and the state `idle`, which no statement has. `status` lists them in `snapshot_clients`, and the test now reads that field too.

## Cost

No protocol change. `statement list` of 0.3.0 shows them as idle statements.
