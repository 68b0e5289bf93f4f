# `table restore` from a snapshot that records a dropped UNIQUE index loses the constraint

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: the model that fixed failed rebuilds, by reading; a model that tested that fix reproduced it
- Test: `tests/regressions/test_table_restore_loses_dropped_unique_index.py`

## Symptom

A consequence of the [fix of unstable index keys](index-keys-bind-differently.md), which [failed-index-rebuild-admits-duplicates](failed-index-rebuild-admits-duplicates.md) does not cover.
A rebuild fails, the user deletes the duplicate, a snapshot is sealed, and the next start rebuilds the index. `table restore` from that snapshot then succeeds, in place or with `--as`. The table has neither the index nor its record, and stores a duplicate. `status` reports no `index_dropped`.
From a snapshot sealed after the rebuild, the duplicate is refused. 0.3.0 is no control: it keeps this index, and its engine fails at the DELETE.

## Cause

`TableCopy::read` (`crates/gateway/src/sequencer/table_copy.rs`) lists only `duckdb_indexes()` of the snapshot, and not the views that record dropped indexes.

## Fix

`TableCopy::read` refuses a table that has the record of a UNIQUE index in the snapshot, and the error names the index. The rows can still be read from the snapshot.
Building the index from its record was not chosen: it was dropped because its keys cannot be trusted or its rows have duplicates. Records of 0.3.0 name no table, so its snapshots are not refused.

## Cost

One more catalog query for each table restore; not measured.
