# A UNIQUE index is lost if its rebuild at an engine's start fails

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of the engine's guard
- Test: `tests/regressions/test_failed_index_rebuild_admits_duplicates.py`
- Known issue: A UNIQUE index on a VARIANT value or a cast to JSON is rebuilt at each gateway start. If that lacks memory or finds duplicates in UTC, the index is lost and duplicates are stored. Index a stored column instead.

## Symptom

A regression of the [fix of unstable index keys](index-keys-bind-differently.md), with two triggers. In both, 0.3.0 refuses the duplicate, and this build stores it. `status` reports `index_dropped`.

- Memory: an imported index on `p.id::TEXT`, whose keys depend on no time zone, has 3 million rows. With `--engine-memory-limit=40MiB`, the rebuild fails with "Out of Memory Error". With 128MiB it succeeds. The file has 266 MB, so the test omits this trigger.
- Time zone: two keys are distinct in Asia/Tokyo, where the index was created, and equal in UTC. The rebuild fails with "Data contains duplicates".

## Cause

`repair_unstable_indexes` (crates/engine/src/index_repair.rs) commits the DROP INDEX first, and only prints the error of the rebuild. No later start tries again.

## Fix

Not attempted yet. Refuse writes to a table while the record of a dropped UNIQUE index exists, which would also cover [the index on a temporary type](failover-drops-unique-index.md). Try the rebuild again at each start.

## Cost

In one run each on a busy machine, with 3 million rows and two engine threads, a failover with a successful rebuild took 5.6 s. It took 1.9 s on 0.3.0.
