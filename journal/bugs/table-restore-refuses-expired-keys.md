# After a gateway's restart, `table restore` refuses snapshots whose keys have only expired

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of commits, keys and restores
- Test: `tests/regressions/test_table_restore_refuses_expired_keys.py`

## Symptom

A job wrote with a key. After the key had expired, a write without a key was sealed, and the gateway failed over. `table restore` from the job's snapshot then failed with "it has writes whose idempotency keys a later `restore` or `import` has removed".
No `restore` or `import` had run. 0.3.0 restores the table, so this is a regression of [table-restore-across-a-restore.md](table-restore-across-a-restore.md).

With a retention of 2 s and a key from second 15 of the term, the same command succeeded 20 s later.

## Cause

`Keys::is_missing` (`crates/gateway/src/sequencer/commit/keys.rs`) compares the snapshot's `clock_seconds` with the key clock. `Keys::new` restarts that clock at the newest remaining key, or at 0.
The expired key then looks recent until the clock has caught up, which takes the database's earlier uptime plus the retention.

## Fix

The first seal of a lineage stores a marker in `append_progress_v1`: a row with the lineage and no table name. If a snapshot has the current lineage's marker, no `restore` or `import` has followed it, so a missing key has expired.

The suggested fix, `sealed_at` alone, would refuse a recent snapshot whose newest key has just expired. It remains the rule for snapshots without that marker.

## Cost

One more row in the progress table, whose format is unchanged. By its source, 0.3.0 ignores the row.
A snapshot that 0.3.0 sealed has no marker. If its newest key has expired, it needs `--as` until it is older than the retention. Speed: not measured.
