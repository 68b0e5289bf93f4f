# An unrelated transaction fails or stalls a write to another table

- Id: availability-23
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that reproduced the admitted limits
- Test: `tests/regressions/test_unrelated_transaction_fails_a_write.py`
- Known issue: An open transaction can fail another table's UPDATE of an INTERVAL column or its DROP INDEX, and a DELETE of millions of indexed rows stalls other tables' commits. Retry, keep transactions short, and delete in batches.

## Symptom

An idle reader failed an UPDATE of another table after 5 s. An uncommitted rename made another table's DROP INDEX report a conflict. A DELETE of 8 million indexed rows stalled upserts of another table for over 5 s.

## Cause

The gateway needs a checkpoint for that UPDATE. For DROP INDEX it calls `duckdb_indexes()`, which fails beside the rename. DuckDB removes index entries during the commit, and the gateway commits one at a time.

## Fix

Not attempted yet. Suggested: use a fork as the UPDATE's checkpoint, and let DROP INDEX wait for the transaction. None is obvious for the DELETE; at least report it in `writes_blocked`.

Not ported: `large_delete_stalls_other_tables`, which can only compare durations.

## Cost

Not measured.
