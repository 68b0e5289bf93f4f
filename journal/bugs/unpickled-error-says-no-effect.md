# An unpickled `SessionLostError` says that the call had no effect

- Id: clients-21
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the leads of earlier testers
- Test: `tests/regressions/test_unpickled_error_says_no_effect.py`

## Symptom

From a process pool, the message said "had no effect" while `is_outcome_unknown` was true.

## Cause

Pickle passed the formatted message to the constructor as its only argument.

## Fix

`__reduce__` passes the cause, the outcome and the key.

## Cost

None.
