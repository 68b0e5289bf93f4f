# Full or failing disks fail queries on the gateway, or are reported as `invalid`

- Id: availability-35
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that followed other testers' leads
- Test: `tests/regressions/test_disk_faults_fail_gateway_requests.py`
- Known issue: With two full storage disks, one failed write makes all queries on the gateway fail; use a mount or query service. An I/O error on the gateway's disk can refuse a valid load as `invalid`; send it again.

## Symptom

After one write had failed on two full disks, a query of another table failed with 503 until space returned. A load got 400 `invalid` when the gateway's disk failed while the upload was parsed.

## Cause

A reply waits until the whole log is durable (`confirm_visible_state`, crates/gateway/src/sequencer/commit/log.rs). `convert_io_error` (crates/loader/src/lib.rs) and DuckDB's "IO Error" map to `invalid`.

## Fix

Not attempted yet. Suggested: wait only for the tables that a query has read, and map I/O errors to a reason that allows a retry.

Not ported: `disk_error_is_reported_as_invalid`, which races with the parser and needs a loop device.

## Cost

Not measured.
