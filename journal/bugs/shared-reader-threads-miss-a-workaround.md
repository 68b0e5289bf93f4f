# A `SharedReader`'s concurrent date filters lose rows

- Id: new
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_shared_reader_threads_miss_a_workaround.py`

## Symptom

Four threads ran one query 400 times on one snapshot. 58 to 78 of the answers were 0 instead of 1. With one thread, none was.

## Cause

`_may_have_wrong_bound` (`planner_faults.py`) looks for the faulty bound in an EXPLAIN. `disabled_optimizers` is global, so while another thread has disabled the pushdown for its own statement, the plan has no bound. The statement then takes no workaround, and is planned again after the other thread has restored the setting.

## Fix

The check counts only if no thread had the pushdown disabled at any time during it (`OptimizerSwitch.run_with_rule`). It waits up to 1 s for such a period, and otherwise counts as positive.
Counting each overlap as positive at once was rejected: busy threads would keep each other's statements without the pushdown indefinitely.

## Cost

While one thread runs a statement without the pushdown, another's statement with a cast of a zoned time outside UTC waits for up to 1 s for each of its one or two checks.
