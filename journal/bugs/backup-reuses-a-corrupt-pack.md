# A backup succeeds but cannot be restored, also after `--full`

- Id: writes-26
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations, and one that tested the operator's tools
- Test: `tests/regressions/test_backup_reuses_a_corrupt_pack.py`
- Known issue: If a stored backup pack is corrupted, later backups reuse it and succeed, but cannot be restored. `backup create --full` cures that only if no other backup overlaps it. Test restores, and stop the timer during a full backup.

## Symptom

Bytes of a pack change, but not its length. The next backup exits with 0, and its restore fails on a checksum. If an incremental backup overlaps the `--full` one that should cure this, every later backup uses the corrupt pack again.

## Cause

Reused pages are not read back. `read_newest_table` (crates/cli/src/backup/create.rs) takes each range's table with the last name, and names hold the start time, so the overlapping backup's tables, which refer to the old packs, follow the full one's.

## Fix

Not attempted yet. Verify reused packs. Record in the manifest that a backup is full, and let later backups refer only to packs written since the newest complete full backup began.

## Cost

Not measured.
