# A vacuum that runs out of memory causes a failover

- Id: availability-7
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_failing_vacuum_causes_failovers.py`
- Known issue: With values of several MB, the vacuum can run out of memory in a merge that the gateway does not foresee, as in a table of over 16 million rows, with a VARIANT or a column named `rowid`, or after an UPDATE, a bulk load or uneven deletes. That causes one failover of each gateway, and then the vacuum rests for an hour or more. Set `--vacuum-percent=0`.

## Symptom

Appends of 4 MB documents under `--engine-memory-limit=512MiB` caused failovers, which went on during small writes to another table.

## Cause

The vacuum merges those row groups and pins a vector of up to 2,048 values. Running out of memory invalidates DuckDB. Nothing remembers the failure, so a later seal repeats it (crates/engine/src/writer/vacuum.rs).

## Fix

Fixed for text and BLOB columns. Before a vacuum, the engine estimates the largest vector that DuckDB's merge rule would write, from each segment's total string length, or its block count before storage version 2.0
(`vacuum/large_values.rs`). Above three quarters of the limit it checkpoints without a vacuum, and logs the table. In plain DuckDB the vacuum failed at 1.01 to 1.34 times the limit (8 runs: values of 0.1 to 4 MB, two storage versions).
The script now passes, with no failover during the load or after it.

A second attempt [reads the rows' lengths](vacuum-of-adjacent-documents-fails-over.md) wherever statistics do not decide, and covers text and BLOB values inside a STRUCT, LIST, MAP or UNION.
The first had feared an internal error of `stats()` on nested types. In plain DuckDB, it and the length query met none in 1,762 runs: each type of `test_all_types()` in seven nestings and two storage versions, before and after a checkpoint.

These are still missed. Only the first was run:

- Tables with a column named `rowid`, or of over 2^24 rows. Listing the segments of 16 million rows in five columns took 0.8 s (one run, on a loaded machine).
- VARIANT values, whose statistics have no length, and lists that are mostly empty, because DuckDB then writes 2,048 elements of many more rows at once.
- Tables that the 200 ms of one checkpoint do not reach.
- Compressed values before storage version 2.0, values that an UPDATE or a bulk load writes unnoticed, and merges that only uneven deletes allow.
- Several merges of one table that run at once.

For those, a gateway whose vacuum has run out of memory runs none for an hour, and for twice as long after each further failure (`VacuumBackoff`).

Rejected:

- A checkpoint without a vacuum and then one with it, so that a failure needs only a reopen. DuckDB's second checkpoint did nothing, because the WAL was empty.
- A reopen with the WAL. It worked in plain DuckDB, but would have to repeat a failover's preparation of the replay (I13) within a term.
- A bound that needs no prediction of the merges: no 2,048 adjacent live rows of a table may exceed the limit. Each new engine would have to read every table with one large value, while writes are paused.
  Reading only the merged row groups needs their live row counts, which SQL does not show: `pragma_storage_info` has no row ids, and they have gaps.
- A higher limit for the vacuum. A merged row group of 250 values of 1 MB could not be read under a limit of 128 MiB.

## Cost

While the vacuum is suspended, no table's small or partly deleted row groups are merged, because DuckDB has one setting for all tables. `status` does not report that. The suspension starts at three quarters of the limit, where a vacuum could still succeed.

Each checkpoint runs one `duckdb_memory()` query. Changed tables are examined after an engine's start, after writes of strings of 4 KiB or more, and while a table has large values. No further table is begun after 200 ms.
With such strings written to 50 tables before each seal, the checkpoint took 83 to 206 ms instead of 31 to 89 ms (three alternating runs of five seals, on a loaded machine).
