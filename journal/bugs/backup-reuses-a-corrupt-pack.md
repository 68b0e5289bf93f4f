# A backup succeeds but cannot be restored, also after `--full`

- Id: writes-26
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations, and one that tested the operator's tools
- Test: `tests/regressions/test_backup_reuses_a_corrupt_pack.py`

## Symptom

Bytes of a pack change, but not its length. The next backup exits with 0, and its restore fails on a checksum. If an incremental backup overlaps the `--full` one that should cure this, every later backup uses the corrupt pack again.

## Cause

Reused pages are not read back. `read_newest_table` (crates/cli/src/backup/create.rs) takes each range's table with the last name, and names hold the start time, so the overlapping backup's tables, which refer to the old packs, follow the full one's.

## Fix

A backup reads back every page that it would reuse, with the code of a restore, and sends the pages of a pack again if one fails. That also cures the overlapped `--full` backup, without a change of format.
Verifying only a sample, or only old packs, was rejected: a backup that exits with 0 would still not be known to restore.

## Cost

Each backup now reads about the size of the database from its location, where it read only the tables. The time was not measured. On S3 that is one ranged GET for each pack, and its transfer.
