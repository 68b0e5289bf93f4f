# Repeating a `load` as its error advises stores the refused code `01234` as 1234

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_resumed_load_strips_a_refused_code.py`
- Known issue: If `load` refuses a code such as `01234` for a column that an earlier file made numeric, repeating the command with the key in its error stores 1234. Change the column to VARCHAR first.

## Symptom

Not a regression, but it defeats the new check. The first run refuses `01234` and advises to repeat the command with its key. That run succeeds and stores 1234. A scheduler's automatic retry does the same.

## Cause

The reply for a duplicate has `is_new_table: false` (crates/gateway/src/http/load.rs:174), so the command omits the header for an inferred table (crates/cli/src/commands/load.rs:232).

## Fix

Not attempted yet. Send the header also if the first file is a duplicate and the mode may create the table, or record with the key that it created the table.

## Cost

Not measured.
