# A load skips a row of data above the header if it alone starts with a word such as `Export`

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_load_drops_first_row_with_a_title_word.py`

## Symptom

The row `Export Ltd,5` above the header `customer,pieces` is dropped, and the load succeeds without a message. With `Other Ltd,5`, the file is refused. Release 0.3.0 drops both rows.
[The earlier fix](load-drops-rows-with-title-words.md) mentions this case, but it had no test and no known issue.

## Cause

`find_skipped_data` (crates/loader/src/csv_layout.rs:408) takes the row for a title by its first word, although each cell fits its column.

## Fix

Directly above the header, a row that fits the columns is a title only if its first cell is a label, such as `Exported` or `Report year`, and has no other word.
That still skipped `Export,5`. Directly above `customer,pieces`, that row has the same bytes as data and as a title, and so have `Week,12` and `Report year,2026`: skipping is a silent loss for one reading, and storing a wrong row for the other. So a row that fits the columns and is as full as the usual row is now refused there, whatever its words are.
A row with a title's label that is sparser than the usual row, or is followed by an empty line, is still skipped unless the data has the like. One word beside a number, as in `Export,5,`, needs that empty line.

[What remains of this](load-refuses-a-title-of-two-columns.md) is open.

## Cost

A title such as `Report for Acme,2026` directly above the header needs `--header-line` if each of its cells fits its column. In a file of two columns, so does `Generated,2026-01-05`, which 0.3.0 skipped.
