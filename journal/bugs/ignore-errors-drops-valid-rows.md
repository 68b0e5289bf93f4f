# With `ignore_errors`, `connect` drops CSV rows that DuckDB keeps

- Id: clients-2
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_ignore_errors_drops_valid_rows.py`

## Symptom

For a file with a bad value in an unused column, `INSERT ... SELECT id, now()` omitted that row, and `DELETE ... NOT IN` removed its stored counterpart.

## Cause

DuckDB parses only the columns that a statement uses. The upload that replaces the scan parses all of them, and so skips more rows.

## Fix

Before such an upload, the router compares the row count with no column parsed and with all parsed. If they are equal, no choice of columns matters.
Otherwise the query of an INSERT or CREATE TABLE AS runs locally, which is exact, and any other statement is refused.

Uploading only the named columns was rejected, because DuckDB's optimizer decides which are parsed. Refusing every `ignore_errors` would have broken jobs with clean files.

## Cost

Two more scans of such a file, or of an attached view of a CSV file; not measured. A join that uses every column of a file with bad rows was correct, and is now refused too.
