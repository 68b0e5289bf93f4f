# A load skips a row of data above the header if it alone starts with a word such as `Export`

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_load_drops_first_row_with_a_title_word.py`
- Known issue: `load` silently skips a row of data above a CSV header if it starts with a word such as `Export` or `Report`, and no row below does. Keep the header above all rows of data.

## Symptom

The row `Export Ltd,5` above the header `customer,pieces` is dropped, and the load succeeds without a message. With `Other Ltd,5`, the file is refused. Release 0.3.0 drops both rows.
[The earlier fix](load-drops-rows-with-title-words.md) mentions this case, but it had no test and no known issue.

## Cause

`find_skipped_data` (crates/loader/src/csv_layout.rs:408) takes the row for a title by its first word, although each cell fits its column.

## Fix

Not attempted yet. Report skipped rows in the load's `warning`, or refuse a row whose cells all fit their columns unless an empty line follows it.

## Cost

Not measured.
