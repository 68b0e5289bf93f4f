# An imported expression index keeps the keys of an older DuckDB, so it admits duplicates and a DELETE crashes the engine

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_imported_index_has_keys_of_an_older_duckdb.py`

## Symptom

`import` succeeds without a warning, and `status` reports no problem. `INSERT INTO reports FROM reports WHERE id = 3` is then acknowledged and stored in spite of the UNIQUE index. Each DELETE of an imported row, also with a non-unique index, ends the engine with "Failed to delete all rows from index", which fails every open transaction.

Of about 70 expressions, these were affected: from 1.4.5, `date_trunc` with `'day'`, `'week'` or `'month'`; from 1.4.5 and 1.5.6, `m + 1`, `m + n` and `m - n` with a `DECIMAL(18, 2)`, and `n * n + 1` with a `DECIMAL(9, 2)`. Equality filters on them returned the right rows. A file whose WAL deletes such a row is refused. Release 0.3.0 has the bug too.

## Cause

DuckDB stores an index's expression without its type, and 2.0 binds it to another type than the file's writer did (by inference: TIMESTAMP instead of DATE, and a 128-bit instead of a 64-bit DECIMAL). So the stored keys differ from the computed ones.
`drop_unstable_indexes` (`crates/engine/src/writer/index_repair.rs:109`) looks only for time zones, connection functions and added columns, and `import` checks only that an index binds.

## Fix

If the file has no schema `__pagelayer`, no gateway has written to it. The engine then builds each index that computes a DECIMAL or a TIMESTAMP again, as it does for unstable UNIQUE ones.
It [skips those](imported-index-is-dropped-for-memory.md) that cannot have old keys, and [misses an exported file](exported-file-keeps-old-index-keys.md).
Rebuilding every expression index was rejected: one on `lower(email)` of a large table works today, and its rebuild could lack memory. A file does not record which DuckDB built an index, so databases that were imported earlier and have been written to need the changelog's step.

## Cost

One build of each such index at each start before the first write. Not measured.
