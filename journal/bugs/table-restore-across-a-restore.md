# `table restore` across a `restore` repeats or drops keyed writes

- Id: writes-24
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_table_restore_across_a_restore.py`

## Symptom

After `restore` and a `table restore` from a later snapshot, a repeated write was stored twice. After a `table restore` from a restored snapshot, a discarded write was acknowledged.

## Cause

`table restore` took the snapshot for an ancestor of the database, which holds every write up to its commit sequence. `restore` breaks both assumptions.

## Fix

The bound is now the newest key in the snapshot's own key table. If the database lacks that key, and it may not have expired, the command needs `--as` ([table-restore-refuses-expired-keys.md](table-restore-refuses-expired-keys.md)).

## Cost

One more engine start for each `table restore` without `--as`; not measured.
