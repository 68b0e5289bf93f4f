# A title row is refused as data if a row of the file is sparse

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_refuses_title_rows.py`
- Known issue: `load` refuses a title row padded with delimiters, such as `Monthly report,,`, if a data row has only one value or the title has a date or number. Set `--header-line`.

## Symptom

A regression: the manual says that title rows are ignored, and 0.3.0 loaded these. `Monthly report,,` above the header is refused as soon as one sampled row has a single value, such as a section heading, so a daily export fails on some days only. So are `Exported,2026-01-05,` (also above an empty row, if a data row has an empty cell), `Report year,2026`, and any title of a file with one text column.

## Cause

`find_skipped_data` (crates/loader/src/csv_layout.rs:377) compares the title with the sparsest data row, and one typed cell suffices.

## Fix

Not attempted yet. Compare with the median number of filled cells, and never take a row with one filled text cell for data in a file of several columns.

## Cost

Not measured.
