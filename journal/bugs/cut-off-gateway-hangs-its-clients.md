# A gateway that is cut off from the cluster keeps its term, and its clients hang

- Id: availability-5
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that checked recorded histories under faults
- Test: `tests/regressions/test_cut_off_gateway_hangs_its_clients.py`
- Known issue: If the active gateway loses the metadata and storage nodes but clients still reach it, their calls hang until the cut ends, although the standby has taken over. Stop that gateway, or lower `call_timeout_seconds`.

## Symptom

The standby took over in 2 s. The next call of a `Writer`, and of `pagelayer.connect`, had not returned after 75 s.

## Cause

These calls wait in `confirm_epoch`, which has no timeout. `watch_storage` (crates/gateway/src/term/watchdog.rs) ends a term only if a log record or page is pending.

## Fix

Not attempted yet. Suggested: count an unconfirmed ticket as pending work in `watch_storage`.

## Cost

Not measured.
