# Full or failing disks fail queries on the gateway, or are reported as `invalid`

- Id: availability-35
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that followed other testers' leads
- Test: `tests/regressions/test_disk_faults_fail_gateway_requests.py`
- Known issue: With two full storage disks, one failed write makes all queries on the gateway fail; use a mount or query service.

## Symptom

After one write had failed on two full disks, a query of another table failed with 503 until space returned. A load got 400 `invalid` when the gateway's disk failed while the upload was parsed.

## Cause

A reply waits until the whole log is durable (`confirm_visible_state`, crates/gateway/src/sequencer/commit/log.rs). `convert_io_error` (crates/loader/src/lib.rs) and DuckDB's "IO Error" map to `invalid`.

## Fix

Partly fixed. A load whose reader reports `EIO` or `EROFS` now fails with `resource_exhausted` (`crates/engine-client/src/file_reader.rs`). The test makes the upload a link to a file whose read fails.

Open: the queries. A reply may show only durable state, and the failed write is committed in the engine without being durable. Waiting only for the tables that a query has read needs a log position for each table, view and sequence,
also for commits that are not logged yet, in every path that replies. That is a redesign of the confirmation, in which a missed dependency would show a write that a failover then loses. It was not attempted.

## Cost

A malformed file whose error quotes the text `: Input/output error` gets that reason too.
