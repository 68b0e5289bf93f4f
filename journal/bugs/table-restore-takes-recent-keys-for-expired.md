# `table restore` after an undone `restore` of an old snapshot repeats and drops keyed writes

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of commits, keys and restores
- Test: `tests/regressions/test_table_restore_takes_recent_keys_for_expired.py`

## Symptom

Write 1 was acknowledged. A snapshot older than `--idempotency-key-retention` was restored, write 2 was acknowledged and sealed, and the restore was undone. `table restore` then accepted the snapshot with write 2.
Four seconds after write 1, its repeat was acknowledged as a duplicate although the table lacked it, and the repeat of write 2 was stored a second time.

If the restored snapshot is recent, the command is refused, as [table-restore-across-a-restore.md](table-restore-across-a-restore.md) intends. 0.3.0 has both wrong results in both cases.

## Cause

A `restore` sets the key clock back to the restored snapshot's newest key, and undoing it sets the clock forward again.
`Keys::is_missing` (`crates/gateway/src/sequencer/commit/keys.rs`) compares a key of one lineage with the clock of the other, and takes it for expired. Its commit sequence then becomes the bound of the discarded writes, which is above write 1.

## Fix

Key clocks are no longer compared. If the database lacks the newest key of a snapshot from another lineage, the command needs `--as` until the snapshot's `sealed_at` is older than the retention. After that, the bound of the discarded writes is 0.
[table-restore-refuses-expired-keys.md](table-restore-refuses-expired-keys.md) describes how the lineage is known.

The test no longer expects a key to hold if the machine has stalled for longer than the retention.

## Cost

This one decision uses the wall clock. For one retention after its seal, a snapshot of another lineage is refused even if its newest key has only expired.
