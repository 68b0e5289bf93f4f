# Over HTTP, a default literal changes the value that INSERT ... SELECT stores

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the last fix before the release
- Test: `tests/test_http_parameters.py`

## Symptom

Beside `[current_date]`, a `TIMESTAMP[]` column stores 10:00 as midnight. 0.3.0 stores it unchanged. The forms with `if`, a subquery and a cast were each seen once.

## Cause

`list_uncast_markers` (crates/frontend/src/http/list_parameters.rs) counts only assignments and rows of VALUES as stored.

## Left open in 0.3.1

None; it was found after the last change of the release. It is a regression of [the typing of each occurrence](optional-json-array-filter-compares-as-text.md), which stays because ordinary optional filters matched no row without it.

## Fix

The request is refused with the cast to add, by [the rule for HTTP parameters](../http-parameters.md).

## Cost

Such a statement needs a cast, also where its result was right.
