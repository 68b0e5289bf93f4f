# A statement without a plan escaped checks of the guard

- Id: writes-13
- Section: writes
- Rank: 1
- Status: fixed
- Found by: models that tested the PostgreSQL port, earlier leads and the admitted limits
- Test: `tests/regressions/test_statement_without_plan_escapes_guard.py`

## Symptom

A limited token read the minima, maxima and counts of any table with `PIVOT (SUMMARIZE $$hr.salaries$$) ...`. The same statement missed acknowledged appends. `INSERT ... UNION ALL ... RETURNING` with a PIVOT stored 10,002 rows instead of 5,002.

## Cause

DuckDB serializes no plan for a PIVOT without an IN list, or for a parameter of an undetermined type. The guard then judges by names. SUMMARIZE splits a string at its dots, and the scanner kept it as one name. The check for late scans ran only on a plan.

## Fix

Beside DESCRIBE, SHOW or SUMMARIZE, every name is also split at its dots, so the views and sequences behind it are found. Without a plan, such a statement also reads unknown tables. An INSERT or MERGE without a plan that returns rows, to the client or to a trigger, is refused if it names its own table, other than as a qualifier, and has a UNION ALL.

The guard's Rust tests and the limited token's refusals now also run beside a PIVOT and beside an untyped parameter.

Rejected: unknown tables for every statement without a plan. Limited tokens could then not run `SELECT ?, ...`, which drivers send all the time. So the list of names must stay a superset of what DuckDB resolves.
A first version counted the UNION ALL of a partitioned table's view, and the random partition test found a needless refusal. That union scans no other table, so it is left out.

## Cost

A limited token cannot use SUMMARIZE in a statement without a plan. The RETURNING refusal is wider without a plan than with one. Speed was not measured.
