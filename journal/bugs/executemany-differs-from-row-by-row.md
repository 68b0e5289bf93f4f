# `executemany` of an upsert differs from running it row by row

- Id: writes-34
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_executemany_differs_from_row_by_row.py`
- Known issue: `executemany` of an upsert with 16 or more rows can store new keys in another order, and gives all rows one value if its conflict clause calls a macro that reads the table. Send fewer than 16 rows per call where that matters.

## Symptom

INSERT OR REPLACE of 16 new keys stores them in a scrambled order. With `DO UPDATE SET version = next_version()`, all 16 rows get the same version. With 15 rows, both match DuckDB.

## Cause

crates/engine/src/bulk_insert.rs turns the rows into one `INSERT ... SELECT`, which DuckDB runs as a MERGE with a hash join. `split_at_values` looks for reads only among the statement's own tokens.

## Fix

Not attempted yet. Run row by row if the clause reaches a macro, and insert the new keys separately, in order.

## Cost

Not measured.
