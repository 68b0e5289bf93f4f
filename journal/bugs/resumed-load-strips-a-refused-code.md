# Repeating a `load` as its error advises stores the refused code `01234` as 1234

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_resumed_load_strips_a_refused_code.py`

## Symptom

Not a regression, but it defeats the new check. The first run refuses `01234` and advises to repeat the command with its key. That run succeeds and stores 1234. A scheduler's automatic retry does the same.

## Cause

The reply for a duplicate has `is_new_table: false` (crates/gateway/src/http/load.rs:174), so the command omits the header for an inferred table (crates/cli/src/commands/load.rs:232).

## Fix

The hash that is recorded with a load's key covers whether the table was new, so the reply for a duplicate reports that. It is also found if the first run had no options and the repetition adds some. It is not found if the repetition changes other options or the first file's bytes, or for a key of 0.3.0.

## Cost

Not measured.
