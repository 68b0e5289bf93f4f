# A storage node that closes an idle clone's log is reported as a gateway that is down

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of hung and damaged disks
- Test: `tests/regressions/test_log_repair_is_reported_as_a_gateway.py`
- Known issue: After a storage node restarts, `status` can report `no_active_gateway` and `gateway_down` for 5 s for a clone whose gateway is stopped. Ignore a gateway named "log repair on ...".

## Symptom

A clone's gateway was stopped, and one storage node restarted. For 5 s, `status` listed the critical problem `no_active_gateway`, and "log repair on storage-0 of database staging is down".

A regression of [node-remove-hangs-beside-an-idle-clone](node-remove-hangs-beside-an-idle-clone.md): 0.3.0 lists no problem after a restart.

## Cause

`close_unowned_log` (crates/storage/src/reconciliation/log_relocation.rs) acquires the gateway lease, and `record_gateway` (crates/metadata/src/service/gateways.rs) lists each caller as a gateway.

## Fix

Not attempted yet. Do not list a holder without an address as a gateway.

## Cost

Not measured.
