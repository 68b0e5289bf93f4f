# Over HTTP, a row of parameters takes its types from the first row of an IN list

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of answers
- Test: `tests/regressions/test_http_row_takes_the_types_of_one_list_item.py`
- Known issue: Over HTTP, a string in `(?, ?) IN ((id, 1), (code, 1))` takes the type of the first row's field, so `"007"` misses the text `007` of the second. Cast the parameter, or write OR.

## Symptom

The query returns no row. This is a regression of [the rewrite of rows](http-row-of-strings-compares-as-text.md).
The tester also saw two smaller effects of the same changes, which have no test: a list of over 33 rows with an array each is refused, and a `$name` column without an alias can be named `$1`.

## Cause

`match_fields` (crates/frontend/src/http/row_parameters.rs) keeps the first field that a marker is compared with. The string becomes the integer 7, and then the text `7`.

## Fix

Not attempted, for lack of time. The rewrite stays, because the bug that it fixes needs only one row with a time.

## Cost

None.
