# A cast to an alias of DATE drops the 25th hour on a server

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that fixed the workarounds for DuckDB's planner
- Test: `tests/regressions/test_cast_without_the_word_date_drops_the_25th_hour.py`

## Symptom

After `CREATE TYPE workday AS DATE`, `time::workday = '2025-11-02'` matched no row of 23:30 in New York, on the gateway and on a query service. Nor did `cast_to_type(time, today())`. Readers were right.

## Cause

[The workaround](date-filter-drops-the-25th-hour.md) inspects only a statement that reaches a word such as `date`.

## Fix

The name of such a type, and `cast_to_type`, now reach that word (crates/engine/src/guard/expansion.rs and references.rs). A statement without a plan is still judged by the syntax of its casts, which these forms lack.

## Cost

Outside UTC, such a statement is bound once more. Not measured.
