# A gateway that is cut off from the cluster keeps its term, and its clients hang

- Id: availability-5
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that checked recorded histories under faults
- Test: `tests/regressions/test_cut_off_gateway_hangs_its_clients.py`

## Symptom

The standby took over in 2 s. The next call of a `Writer`, and of `pagelayer.connect`, had not returned after 75 s.

## Cause

These calls wait in `confirm_epoch`, which has no timeout. `watch_storage` (crates/gateway/src/term/watchdog.rs) ends a term only if a log record or page is pending.

## Fix

`watch_storage` also watches the tickets of `confirm_epoch`. If a call waits and no ticket is confirmed for `--stall-timeout`, the term ends, and its calls fail with a retryable error.

## Cost

While the storage nodes are down for longer than `--stall-timeout`, a query now ends the term and its sessions, as a write did before. Not measured.
