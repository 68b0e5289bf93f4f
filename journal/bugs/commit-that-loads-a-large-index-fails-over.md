# A commit that loads more index pages than its memory reserve causes a failover

- Id: new
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tried variants of its fix for growing indexes
- Test: `tests/regressions/test_commit_that_loads_a_large_index_fails_over.py`
- Known issue: If an index exceeds 2.5 times `--engine-memory-limit`, a DELETE of scattered rows, or a scattered INSERT into a non-unique index, can cause a failover. No data is lost. Use smaller batches, or raise the limit.

## Symptom

With a limit of 64 MB and 2.5 million text keys, deleting every hundredth row failed with a fatal out-of-memory error, and ended the term. The next term served all rows. 0.3.0 does the same.

In one run, a `DELETE` of all rows of such a table then failed with "Conflict on tuple deletion" although nothing else ran. That is [another bug](failed-delete-leaves-undeletable-rows.md).

## Cause

An INSERT into a unique index loads its pages in the statement, which can fail alone. Deletes, and inserts into a non-unique index, first load them in the commit, where a failed allocation invalidates DuckDB.

## Fix

The commit's reserve ([growing-index-halts-the-database.md](growing-index-halts-the-database.md)) covers indexes up to 2.5 times the limit. Two further fixes were rejected on paper.
A refusal by row count would also refuse large deletes of adjacent keys, which load few pages and work today. A commit without a limit could be acknowledged and then not fit in the replay, which halts the database.

Looking up the changed keys before the commit loads the pages while a failure is harmless. That was tried in plain DuckDB, one run each, with 2.5 million text keys and about 25,000 deleted rows:

| Lookup on a second connection | Index memory before the commit | After it | Lookup time |
| --- | --- | --- | --- |
| None | 4 MiB | 328 MiB | |
| `INSERT ... ON CONFLICT DO NOTHING` | 4 MiB | 328 MiB | 0.4 s |
| `WHERE id IN (...)`, 1,000 keys each | 332 MiB | 328 MiB | 1.0 s |
| The same, for adjacent keys | 8 MiB | 2 MiB | 0.5 s |

So index scans work, and tell scattered keys from adjacent ones. It was not built: the engine would have to capture the old keys of every DELETE, UPDATE and MERGE, and the lookups took several times as long as the commit that followed.
The next attempt should do that only if the stored index exceeds the commit's reserve, and under that reserve. Composite and non-unique indexes were not tried.

## Cost

Not measured.
