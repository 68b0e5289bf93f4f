# A load silently skips a CSV row that is far above the size limit

- Id: new
- Section: clients
- Rank: 1
- Status: fixed
- Found by: the model that fixed the loads, when it compared 0.3.0 and the new row count on DuckDB's test files
- Test: `tests/regressions/test_load_skips_oversized_rows.py`

## Symptom

Six of DuckDB's test files with oversized rows loaded successfully without such a row.

## Cause

The loader left the limit of 16 MiB to DuckDB's `max_line_size`. With the loader's buffer size, DuckDB returned no error and no row for these. Its source was not traced.

## Fix

The second parser, which counts the rows, also measures them, and a row above the limit is an error.

## Cost

The reader's process holds the oversized row in memory before it refuses it. Speed was not measured.
