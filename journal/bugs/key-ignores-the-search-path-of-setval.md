# The key of an autocommit script does not cover the sequence of `SELECT setval`

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the gateway's commits
- Test: `tests/regressions/test_key_ignores_the_search_path_of_setval.py`

## Symptom

`SELECT setval('ids', 900); INSERT INTO a.resets SELECT 1` committed with a key after `USE a`. After `USE b`, it was acknowledged as a duplicate, and `b.ids` was unchanged. 0.3.0 has the bug too.

## Cause

A query has the binding hash 0 (`inspect_plan` in `crates/engine/src/guard/plan.rs`, and `complete_binding_hash`), and `list_objects` in `request/search_path.rs` omits sequences. So the script counts as independent of the search path. [The earlier fix](commit-key-ignores-setval.md) covers only explicit transactions.

## Fix

A query that calls `setval` has the hash of its search path, as in an explicit transaction.

## Cost

The retry of such a script needs the first attempt's `USE`.
