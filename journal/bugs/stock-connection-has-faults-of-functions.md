# A stock connection has the faults of `row_number()`, `strptime` and interval addition

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that read public bug reports
- Test: `tests/postgres/test_open_faults.py`
- Known issue: On a stock DuckDB 2.0.1 connection, a filter on `row_number()` over a join, `strptime` with a list of formats, and a TIMESTAMPTZ plus an interval such as `'1 month -1 second'` can be wrong: use the other forms in the reading guide. Servers and `reader.execute` miss such an interval only if it is a parameter or a variable inside a constant argument of a function: write the literal there.

## Cause

[The workarounds](../reported-faults.md) need a plan or the text, and the binder folds a function's constant arguments.

## Fix

Not fixed. None is known for a stock connection. The test has the variable.
