# Outside UTC, a reader fails on a NaN beside a date_trunc filter

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the last fixes before the release
- Test: `tests/regressions/test_reader_fails_on_a_nan.py`

## Symptom

The query fails on every day. This is a regression of [the workaround for the repeated hour](hour-filter-matches-the-repeated-hour.md).

## Cause

DuckDB writes the folded constant as `NAN` in the optimized plan, which `list_nodes` (clients/python/src/pagelayer/planner_faults.py) cannot parse.

## Fix

`list_nodes` spells that constant as Python's parser expects it.

## Cost

None.
