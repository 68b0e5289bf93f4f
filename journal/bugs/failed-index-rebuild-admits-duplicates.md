# A UNIQUE index is lost if its rebuild at an engine's start fails

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the engine's guard
- Test: `tests/regressions/test_failed_index_rebuild_admits_duplicates.py`

## Symptom

A regression of the [fix of unstable index keys](index-keys-bind-differently.md), with two triggers. In both, 0.3.0 refuses the duplicate, and this build stores it. `status` reports `index_dropped`.

- Memory: an imported index on `p.id::TEXT`, whose keys depend on no time zone, has 3 million rows. With `--engine-memory-limit=40MiB`, the rebuild fails with "Out of Memory Error". With 128MiB it succeeds. The file has 266 MB, so the test omits this trigger.
- Time zone: two keys are distinct in Asia/Tokyo, where the index was created, and equal in UTC. The rebuild fails with "Data contains duplicates".

## Cause

`repair_unstable_indexes` (crates/engine/src/writer/index_repair.rs) commits the DROP INDEX first, and only prints the error of the rebuild. No later start tries again.

## Fix

The view that records a dropped UNIQUE index now names its table (crates/engine/src/writer/index_records.rs). While it exists, that table refuses inserts, updates, merges, ingests and ALTER TABLE. It accepts DELETE and DROP TABLE. Each start tries the rebuild again, so a user can delete the duplicates or raise the memory limit, and restart the gateway. `DROP VIEW` of the record accepts writes without the index; the error has that statement.

A start runs the record's statement, so clients may no longer create or alter a view with the records' prefix. A record of 0.3.0 names no table, and refuses nothing.

Rejected: a refusal in the engine's append call. It also applies acknowledged appends, which a gateway of 0.3.0 can have accepted during a rolling upgrade.

Not covered: `table restore` from a snapshot that has the record instead of the index restores the table without that index.

## Cost

Such a table is unavailable for writes until the index is rebuilt or the user drops the record. An ingest outside the append path makes one more call to the engine; its time was not measured.

In one run each on a busy machine, with 3 million rows and two engine threads, a failover with a successful rebuild took 5.6 s. It took 1.9 s on 0.3.0.
