# Large values in mostly empty lists fail each checkpoint, and then halt the database

- Id: new
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tried variants of its fix for the vacuum
- Test: `tests/regressions/test_sparse_list_of_documents_fails_checkpoints.py`
- Known issue: In an indexed table of a file older than storage version 2.0, if 2,048 adjacent text elements of a mostly empty LIST or MAP column exceed `--engine-memory-limit`, each seal of that table causes a failover. At three times the limit, the database halts. Raise the limit.

## Symptom

Under a limit of 32 MiB, each batch of 2,048 rows has eight lists with one value of 1 MB, and is sealed. From the fifth batch on, each seal ended the term with "Checkpoint failed". The 14th halted the database with `replay_rejected`.
It needs no vacuum. With storage version 2.0, 15 batches caused no failover.

## Cause

A checkpoint holds 2,048 values of a column at once, and of a list's elements too. A commit reads 2,048 rows for the WAL, so it usually fails before a checkpoint could, but not if those elements span many more rows.
Before storage version 2.0, DuckDB appends to the last row group of an indexed table, so each checkpoint rewrites all of its earlier values. By the same reasoning, any table can fail if one seal holds that many values, which was not run.

Without lists, the fifth batch's commit failed instead, in its rollback. That caused one failover, and the statement was refused from then on.

## Fix

None. These were rejected on paper:

- The replay's threefold limit for each checkpoint of large values. It avoids the failovers, but the table then grows until the halt without any sign.
- No limit for a replay. DuckDB would evict nothing, so a large WAL could exhaust the host.
- Refusing the commit. It would have to measure the list elements of the table's last row group at each write.

## Cost

None.
