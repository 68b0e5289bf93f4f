# A pinned or retained snapshot is deleted early

- Id: availability-20
- Section: availability
- Rank: 2
- Status: open
- Found by: models that checked recorded histories under faults, tested the mounts and followed other testers' leads
- Test: `tests/regressions/test_pinned_or_retained_snapshot_is_deleted_early.py`
- Known issue: Stopping a gateway with SIGTERM drops its HTTP readers' pins, so they can get 410, and `--retention` can end up to about 15 s early. Tag a snapshot that must last.

## Symptom

An HTTP reader got 410 after SIGTERM of its gateway, and after a download that lasted longer than `--http-pin-timeout`. With `--publication-delay=5s`, a snapshot was deleted 5 s before the end of its retention.

## Cause

At shutdown the gateway drops its `PinTable` (crates/gateway/src/snapshot_files/pins.rs), which releases the leases. `used_at` was set only when a request started. `list_outside_policy` (crates/metadata/src/state/history.rs) counts from the successor's cut, not its publication.

## Fix

Not attempted yet. Suggested: let those leases expire at shutdown, and count the retention from the successor's publication.

The long download is fixed, by the change of [download-continues-after-revocation](download-continues-after-revocation.md). `test_pin_outlasts_a_long_download` fails on 0.3.0, passes now, and has no mark.

## Cost

Not measured.
