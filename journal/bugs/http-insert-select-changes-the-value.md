# Over HTTP, a default literal changes the value that INSERT ... SELECT stores

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the last fix before the release
- Test: `tests/regressions/test_http_insert_select_changes_the_value.py`
- Known issue: Over HTTP, an array or object beside a literal in `INSERT ... SELECT coalesce(?, literal)`, or in an assigned `if`, subquery or cast, takes the type of the literal, which can change or refuse its items. Write `?::JSON`.

## Symptom

Beside `[current_date]`, a `TIMESTAMP[]` column stores 10:00 as midnight. 0.3.0 stores it unchanged. The forms with `if`, a subquery and a cast were each seen once.

## Cause

`list_uncast_markers` (crates/frontend/src/http/list_parameters.rs) counts only assignments and rows of VALUES as stored.

## Fix

None; it was found after the last change of the release. It is a regression of [the typing of each occurrence](optional-json-array-filter-compares-as-text.md), which stays because ordinary optional filters matched no row without it.

## Cost

None.
