# A date filter on a table that is joined to a PIVOT drops the 25th hour

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of clients
- Test: `tests/regressions/test_join_with_a_pivot_drops_the_25th_hour.py`

## Symptom

`WITH counts AS (PIVOT ...), report AS (SELECT * FROM counts JOIN days USING (depot)) SELECT a FROM report WHERE day = '2025-11-02'` loses the rows after 23:00 in New York, on the gateway and on a query service. `SELECT depot` returns them. A NATURAL JOIN, and `SELECT counts.*, time::DATE d` without `AS`, lose them too.

## Cause

To plan the statement, `format_null_columns` (crates/engine/src/guard/planner_faults.rs) gives the PIVOT a NULL column for each word of the statement, here also `day`. That column precedes the real `day` of the joined table, so the filter binds to it. The plan then has no faulty comparison, and the statement runs without a workaround. Before that function existed (commit 3989e038), a failed plan turned the optimizer off.

## Fix

The check no longer trusts the names in a plan that stands in for a PIVOT's (`has_exact_names`). Each cast of a column counts as one from every type in the plan, and a string with a digit counts as a bound.
That also covers a column that the PIVOT consumes, which the plan keeps, and which hid a joined table's column of that name.

Adding only the columns that the binder reports as missing was rejected, because it leaves that second case.

## Cost

A statement with a PIVOT can run without the optimizer if it has a TIMESTAMPTZ, casts another column to DATE, and compares anything with a 25-hour day. With a TIMESTAMPTZ_NS, any text with a digit suffices. Not measured.
