# A prune inside the copy of a manifest leaves a listed backup that cannot be restored

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_prune_leaves_a_damaged_backup_listed.py`
- Known issue: On S3, if the store's clock jumps forward by over a day while a backup commits beside a prune, `backup list` can show a backup without its objects. The newest backup is intact: restore that one.

## Symptom

A mock of S3 holds a backup's copy request between its read and its write. Its clock jumps forward by two days, and a `--full` backup and a prune run. The first backup then starts again and succeeds,
but its first manifest stays listed, and `backup restore --backup` of it fails with "not found". From the code, every prune that would keep it refuses to run. Without the jump, the test passes.
[backup-pruning.md](../backup-pruning.md) admitted this case without a script.

## Cause

`commit_pending_manifest` (`crates/cli/src/backup/repository.rs:213`) notices afterwards that its source was deleted, but leaves the manifest that the copy has created.

## Fix

Not attempted yet. Mark a manifest as complete with a second object that is written after the check, or let `list`, `restore` and `prune` ignore a manifest whose backup has written a marker of its failure.

## Cost

Not measured.
