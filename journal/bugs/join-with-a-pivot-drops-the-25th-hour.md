# A date filter on a table that is joined to a PIVOT drops the 25th hour

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of clients
- Test: `tests/regressions/test_join_with_a_pivot_drops_the_25th_hour.py`
- Known issue: If a query names a column that a PIVOT creates, and filters a join of that PIVOT on another table's `column::DATE`, a server can drop the last hour of a 25-hour day. List the PIVOT's values with `IN`, or filter the table before the join.

## Symptom

`WITH counts AS (PIVOT ...), report AS (SELECT * FROM counts JOIN days USING (depot)) SELECT a FROM report WHERE day = '2025-11-02'` loses the rows after 23:00 in New York, on the gateway and on a query service. `SELECT depot` returns them. A NATURAL JOIN, and `SELECT counts.*, time::DATE d` without `AS`, lose them too.

## Cause

To plan the statement, `format_null_columns` (crates/engine/src/planner_faults.rs) gives the PIVOT a NULL column for each word of the statement, here also `day`. That column precedes the real `day` of the joined table, so the filter binds to it. The plan then has no faulty comparison, and the statement runs without a workaround. Before that function existed (commit 3989e038), a failed plan turned the optimizer off.

## Fix

None yet. Add only the columns that the binder reports as missing, or assume the fault if the plan has a cast from TIMESTAMPTZ to DATE and a filter on a NULL column.

## Cost

Not measured.
