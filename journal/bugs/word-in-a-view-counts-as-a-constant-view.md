# A limited token cannot use its own view if a word in it equals a constant view's name

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the statement guard
- Test: `tests/regressions/test_word_in_a_view_counts_as_a_constant_view.py`

## Symptom

With `CREATE VIEW calendar AS FROM range(3)` in `main`, a token for `own.*` cannot read its view that has a common table expression `calendar`, or run `CREATE VIEW own.v AS SELECT 1 AS calendar`. 0.3.0 accepts both.

## Cause

`may_read_view` (crates/engine/src/guard/view_sources.rs) follows views and macros by their words. `find_table_references` does not probe a CREATE VIEW.

## Fix

The guard follows the table references in the syntax trees of views and macros, and resolves each one. `CREATE VIEW` itself reads no rows; its view is checked once it exists.

## Cost

Not measured.
