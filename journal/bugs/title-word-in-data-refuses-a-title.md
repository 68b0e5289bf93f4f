# A title row is refused as data if any row below the header starts with a word such as `Export`

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_title_word_in_data_refuses_a_title.py`

## Symptom

A daily file starts with `Generated,2026-01-05`, an empty line and the header `customer,day`. It loads, until one day a customer is named `Export Ltd`: then the load fails with "line 1 looks like data". The values `Import` and `Export` in the first column have the same effect on a title directly above the header. Release 0.3.0 loads the first file, so this is a regression.

## Cause

[The fix for skipped rows](load-drops-rows-with-title-words.md) disables all title words if any sampled row starts with any of them (crates/loader/src/csv_layout.rs:395 and 408).

## Fix

Before an empty line, only the same first word in the data makes a title ambiguous. Directly above the header, only a cell that is a whole label of the same form does: `printed` for `created`, but not `Export` for `Generated`.

## Cost

None.
