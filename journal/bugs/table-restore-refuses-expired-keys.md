# After a gateway's restart, `table restore` refuses snapshots whose keys have only expired

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of commits, keys and restores
- Test: `tests/regressions/test_table_restore_refuses_expired_keys.py`
- Known issue: If all idempotency keys expire and the gateway then restarts or fails over, `table restore` can refuse older snapshots and blame a `restore` that never ran. Use `--as NAME`, and copy the rows.

## Symptom

A job wrote with a key. After the key had expired, a write without a key was sealed, and the gateway failed over. `table restore` from the job's snapshot then failed with "it has writes whose idempotency keys a later `restore` or `import` has removed".
No `restore` or `import` had run. 0.3.0 restores the table, so this is a regression of [table-restore-across-a-restore.md](table-restore-across-a-restore.md).

With a retention of 2 s and a key from second 15 of the term, the same command succeeded 20 s later.

## Cause

`Keys::is_missing` (`crates/gateway/src/sequencer/commit/keys.rs`) compares the snapshot's `clock_seconds` with the key clock. `Keys::new` restarts that clock at the newest remaining key, or at 0.
The expired key then looks recent until the clock has caught up, which takes the database's earlier uptime plus the retention.

## Fix

Not attempted yet. Suggested: decide from the snapshot's `sealed_at` whether a job may still repeat its writes, as for [table-restore-takes-recent-keys-for-expired.md](table-restore-takes-recent-keys-for-expired.md).
A restart only sets the clock back, so it never makes a key expire before the retention has passed since that seal.

## Cost

Not measured.
