# Over HTTP, a row of parameters takes its types from the first row of an IN list

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of answers
- Test: `tests/test_http_parameters.py`

## Symptom

The query returns no row. This is a regression of [the rewrite of rows](http-row-of-strings-compares-as-text.md).
The tester also saw two smaller effects of the same changes, which have no test: a list of over 33 rows with an array each is refused, and a `$name` column without an alias can be named `$1`.

## Cause

`match_fields` (crates/frontend/src/http/row_parameters.rs) keeps the first field that a marker is compared with. The string becomes the integer 7, and then the text `7`.

## Left open in 0.3.1

Not attempted, for lack of time. The rewrite stays, because the bug that it fixes needs only one row with a time.

## Fix

The request is refused with the cast to add, by [the rule for HTTP parameters](../http-parameters.md).

## Cost

Such a statement needs a cast, also where its result was right.
