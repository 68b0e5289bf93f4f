# A pinned or retained snapshot is deleted early

- Id: availability-20
- Section: availability
- Rank: 2
- Status: fixed
- Found by: models that checked recorded histories under faults, tested the mounts and followed other testers' leads
- Test: `tests/regressions/test_pinned_or_retained_snapshot_is_deleted_early.py`

## Symptom

An HTTP reader got 410 after SIGTERM of its gateway, and after a download that lasted longer than `--http-pin-timeout`. With `--publication-delay=5s`, a snapshot was deleted 5 s before the end of its retention.

## Cause

At shutdown the gateway drops its `PinTable` (crates/gateway/src/snapshot_files/pins.rs), which releases the leases. `used_at` was set only when a request started. `list_outside_policy` (crates/metadata/src/state/history.rs) counts from the successor's cut, not its publication.

## Fix

A stopping gateway abandons the leases of its HTTP pins, so they last for `lease_duration`, as after a crash.

The metadata leader records when it first sees each latest snapshot (`PublicationTimes`), and deletes none that it has seen as the latest within the retention. For the publications of an earlier leader it adds the longest normal delay of a publication, 12 s or `publication_delay`, to the cut's time.
Storing the time in Raft would be exact across elections too, but changes the format of the state.

The long download was fixed by the change of [download-continues-after-revocation](download-continues-after-revocation.md).

## Cost

Snapshots are kept a few seconds longer. No format or protocol change.
