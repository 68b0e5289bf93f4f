# `executemany` of an upsert differs from running it row by row

- Id: writes-34
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_executemany_differs_from_row_by_row.py`

## Symptom

INSERT OR REPLACE of 16 new keys stores them in a scrambled order. With `DO UPDATE SET version = next_version()`, all 16 rows get the same version. With 15 rows, both match DuckDB.

## Cause

crates/engine/src/executor/bulk_insert.rs turns the rows into one `INSERT ... SELECT`, which DuckDB runs as a MERGE with a hash join. `split_at_values` looks for reads only among the statement's own tokens.

## Fix

A semi join finds the rows whose keys are stored already. The others, and those with a NULL in their key, go first into a plain `INSERT`, which keeps their order. The upserts follow.
An upsert runs row by row if a macro that it calls names its table, also through other macros and views.

A row that an upsert deletes and inserts again, as DuckDB does for a list column, can still get another position than row by row.

## Cost

One more join with the table. The median of 15 upserts of 1,000 rows into 3 million, in three alternating runs on a loaded machine: 50, 47 and 58 ms, against 50, 33 and 60 ms on 0.3.0.
