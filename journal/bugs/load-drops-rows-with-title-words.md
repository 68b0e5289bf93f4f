# A load skips rows of data above the header if their first word is one of a title

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_drops_rows_with_title_words.py`

## Symptom

The rows `created,5` and `exported,7` above the header `status,pieces` are dropped, and the load into an existing table succeeds. `shipped,5` there is refused. 0.3.0 dropped all of them, so this is a remainder of [that bug](load-succeeds-with-rows-missing.md), which the [fix for title rows](load-refuses-title-rows.md) reopened.

## Cause

`find_skipped_data` (crates/loader/src/csv_layout.rs:400) takes any row for a title whose first word is in `TITLE_WORDS`, even if the rows below the header start with such words too.

## Fix

A word such as `created` marks a title only if no sampled row below the header starts with such a word. If none does, the row above the header is still taken for a title.

## Cost

None.
