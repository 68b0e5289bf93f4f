# Beside a pipe, a reader misses a view whose name is a parameter

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the last fixes before the release
- Test: `tests/regressions/test_reader_misses_a_view_beside_a_pipe.py`

## Symptom

The rows of that hour are missing. This is a regression of [the fix of joins beside a pipe](reader-join-beside-a-pipe-is-a-cross-product.md).

## Cause

`_may_reach_text` (clients/python/src/pagelayer/planner_faults.py) follows only the names in the statement's text.

## Fix

A call of `query` or `query_table` counts as reaching any text.

## Cost

Outside UTC, such a statement that also reads a pipe gets the workaround on every day.
