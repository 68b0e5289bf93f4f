# A storage node that closes an idle clone's log is reported as a gateway that is down

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of hung and damaged disks
- Test: `tests/regressions/test_log_repair_is_reported_as_a_gateway.py`

## Symptom

A clone's gateway was stopped, and one storage node restarted. For 5 s, `status` listed the critical problem `no_active_gateway`, and "log repair on storage-0 of database staging is down".

A regression of [node-remove-hangs-beside-an-idle-clone](node-remove-hangs-beside-an-idle-clone.md): 0.3.0 lists no problem after a restart.

## Cause

`close_unowned_log` (crates/storage/src/reconciliation/log_relocation.rs) acquires the gateway lease, and `record_gateway` (crates/metadata/src/service/gateways.rs) lists each caller as a gateway.

## Fix

A holder of the lease without an address is neither listed nor reported as the active gateway (`GatewayInfo::is_gateway`).

## Cost

None.
