# `pages_lost` outlives the read errors by up to two repair passes

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: CI, in one run of `test_missing_pages_are_counted`
- Test: `tests/regressions/test_lost_mark_outlives_read_errors.py`

## Symptom

Five seconds after the read errors of two nodes had ended, `status` still reported `pages_lost`, for 128 pages. With `--repair-rate 2MiB` and a poll every 100 ms, the problem lasted 4.4 to 6.0 s in three runs.
With 64 KiB/s it outlasted the new test's 20 s. For part of that time the node reported no missing page, so it counted as caught up.
This remained after [an earlier fix](lost-mark-outlives-read-errors.md).

## Cause

Marks were set, cleared and reported only by the repair pass. A pass waits for the rate limit after each reply of 2 MiB, so it took 3 s at 2 MiB/s.
The pass in which the errors ended cleared the marks, and then added its own earlier denials as new ones. The next pass cleared those, and reported that only at its end.

## Fix

A pass's denials only make a page a suspect. A separate task (crates/storage/src/reconciliation/lost_pages.rs) asks all members for the suspects every 500 ms, stores nothing, and so waits for no rate limit.
It alone marks pages. At the first valid copy it clears all marks, and corrects the node's report at once. The problem then lasted 0.5 and 0.6 s in two runs.
The test that failed is unchanged. `test_marks_are_cleared_during_a_long_pass` fails without the fix.

## Cost

A lost page is reported one pass later, and the members are asked for it up to twice as often. The probe that finds a copy transfers about 2 MiB from each member outside `--repair-rate`. No format or protocol changed.
