# A prune inside the copy of a manifest leaves a listed backup that cannot be restored

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_prune_leaves_a_damaged_backup_listed.py`

## Symptom

A mock of S3 holds a backup's copy request between its read and its write. Its clock jumps forward by two days, and a `--full` backup and a prune run. The first backup then starts again and succeeds,
but its first manifest stays listed, and `backup restore --backup` of it fails with "not found". From the code, every prune that would keep it refuses to run. Without the jump, the test passes.
[backup-pruning.md](../backup-pruning.md) admitted this case without a script.

## Cause

`commit_pending_manifest` (`crates/cli/src/backup/repository.rs:213`) notices afterwards that its source was deleted, but leaves the manifest that the copy has created.

## Fix

A prune writes `abandoned/<backup>` before it deletes a pending manifest for its age. `list`, `restore` and `prune` count a marked backup only while all of its objects exist and are on no deletion list. A later prune deletes the manifest and its mark.

A mark by the failing backup was rejected: it can be killed first, and its check also fails for an intact manifest whose pending copy a prune has just removed.

## Cost

Format: a new directory, which 0.3.0 ignores. One more listing for each of the three commands. The empty mark of a backup that never commits stays.
