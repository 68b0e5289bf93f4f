# `connect` loses the rows of a pipe whose path an attached view computes

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_pipe_with_a_computed_path_loses_rows.py`
- Known issue: With `connect`, an INSERT from a view or macro of an attached database loses the first rows of a pipe if the definition computes its path, as with `||`. Copy the pipe to a file first.

## Symptom

The view read `read_csv('rows' || '.csv')`, a pipe with three rows. The `INSERT` succeeded and stored none.

## Cause

The check for pipes tests each string of a definition, and evaluates no expression. A bind then consumes the rows that it samples. This remains after [an earlier fix](pipe-in-an-attached-view-loses-rows.md).

## Fix

The earlier fix left this case out. Evaluating the arguments of a definition was not attempted.

## Cost

None.
