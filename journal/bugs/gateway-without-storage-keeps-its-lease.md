# A gateway that loses only the storage nodes keeps its lease, and its queries hang

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that checked recorded histories under faults
- Test: `tests/regressions/test_gateway_without_storage_keeps_its_lease.py`

## Symptom

With its packets to the storage nodes dropped, the gateway was still active after four times `--stall-timeout`. A SELECT had no reply, and `status` listed no problem. In the first probe, `pagelayer load` was still waiting after 70 s.
With an INSERT in place of the SELECT, the test passes.

## Cause

The same as in [cut-off-gateway-hangs-its-clients.md](cut-off-gateway-hangs-its-clients.md): `watch_storage` (crates/gateway/src/term/watchdog.rs) ends a term only for a pending log record or page, not for a call that waits in `confirm_epoch`. Here the gateway also still renews its lease, so the standby never takes over.

## Fix

`watch_storage` also watches the tickets of `confirm_epoch`. If a call waits and no ticket is confirmed for `--stall-timeout`, the term ends, and its calls fail with a retryable error. The gateway releases its lease, and the standby takes over.

## Cost

While the storage nodes are down for longer than `--stall-timeout`, a query now ends the term and its sessions, as a write did before. Not measured.
