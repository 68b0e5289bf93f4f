# A title row is refused as data if a row of the file is sparse

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_refuses_title_rows.py`

## Symptom

A regression: the manual says that title rows are ignored, and 0.3.0 loaded these. `Monthly report,,` above the header is refused as soon as one sampled row has a single value, such as a section heading, so a daily export fails on some days only. So are `Exported,2026-01-05,` (also above an empty row, if a data row has an empty cell), `Report year,2026`, and any title of a file with one text column.

## Cause

`find_skipped_data` (crates/loader/src/csv_layout.rs:377) compares the title with the sparsest data row, and one typed cell suffices.

## Fix

A row is compared with the median number of filled cells, and one cell of text is a title in a file of several columns. So is a row whose first word is one of a few, such as `Report` or `Exported`.

One case stays refused on purpose: in a file of one text column, a line directly above the name cannot be told from a value, and skipping it lost rows. The manual asks for `header_line` there.

## Cost

Not measured.
