# Each SET VARIABLE formats all variables of its session, and a failed one leaves a copy

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_set_variable_formats_all_variables.py`

## Symptom

Beside a list of a million ids, 20 small SET VARIABLE statements took 11 s instead of 0.4 s. After a failed one, `duckdb_variables()` showed `__pagelayer_previous_value`.
Both were regressions of the budget for variables.

## Cause

`crates/engine/src/executor/variables.rs` called `duckdb_variables()` twice for each statement, and that casts every value to text. The RESET of the copy fails in an aborted transaction.

## Fix

A statement measures only its own variable, before and after. All are measured only if it has no typed value. A copy that is left is removed before the connection's next statement.
The test covers the copy. The finder's script, which asserts a time, was run again for the speed.

## Cost

None measured.
