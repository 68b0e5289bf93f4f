# The runbook's steps after `recover` replay the dropped writes out of order, and lose rows

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_runbook_replays_saved_writes_out_of_order.py`

## Symptom

A job deletes a day's rows and appends the new ones, and the gateway halts before a seal. Steps 3 and 4 of "The gateway is halted" load the append, and then repeat the DELETE. The day has no rows, and no step fails.
Step 3 also omits the schema: the file of an append to `staging.ev` is named `freight-000000000084-ev.arrows`, and only the JSON report has the schema, so `pagelayer load ev FILE` goes to `main.ev`.

## Cause

`docs/operations/runbook.md:71-72` orders the steps by kind, and not by commit sequence. `recover` prints only two counts (`crates/cli/src/commands/recover.rs:222`), and `save_append` (`crates/gateway/src/volume/unsealed.rs:161`) names no schema.

## Fix

The procedure was the fault, so the runbook now has one step, in the order of the commit sequences and with the schema. The test reads the order from the runbook.

## Cost

None.
