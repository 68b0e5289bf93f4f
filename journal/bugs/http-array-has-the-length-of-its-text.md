# Over HTTP, an array is a list in list_contains and text in len

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of answers
- Test: `tests/regressions/test_http_array_has_the_length_of_its_text.py`

## Symptom

With `[]`, `DELETE ... WHERE len($1) > 0 AND NOT list_contains($1, id)` deletes every row. The code before the fixes refused the statement.

## Cause

Each occurrence is typed by itself (crates/frontend/src/http/nested_types.rs), and the one in `len` stays JSON.

## Fix

This was a regression of [the typing of each occurrence](optional-json-array-filter-compares-as-text.md). If an array is a list at one marker, and at another the first argument of a function that takes a list or a string, the request is refused with the cast to add (`check_list_is_not_text`).

Casting each such argument was rejected: without another marker the array is JSON, and `length($1)` of a document would silently change.

## Cost

None.
