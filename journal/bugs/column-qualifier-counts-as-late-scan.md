# An INSERT with RETURNING is refused because it qualifies a column with its table

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the engine's guard
- Test: `tests/regressions/test_column_qualifier_counts_as_late_scan.py`

## Symptom

A regression of the [fix of statements without a plan](statement-without-plan-escapes-guard.md). `INSERT INTO orders SELECT ?, ? UNION ALL SELECT ?, ? RETURNING orders.id` fails with "DuckDB can insert rows twice", although its union scans no table. With `RETURNING id` it succeeds. 0.3.0 runs both.

## Cause

Without a plan, `check_late_scans` (crates/engine/src/guard/unplanned.rs) takes each occurrence of the target's name for a scan.

## Fix

A name before a dot is a qualifier or a schema, never the scanned table. Before it refuses, the check scans the statement again without those occurrences, and refuses only if the statement, or a view, macro or trigger that it reaches, still names the table.

## Cost

Not measured.
