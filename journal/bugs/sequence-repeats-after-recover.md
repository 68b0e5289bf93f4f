# After `recover`, a sequence repeats the ids that the saved appends hold

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_sequence_repeats_after_recover.py`
- Known issue: `recover` returns sequences to the snapshot's counters, so new rows get the ids of the saved appends that you load. Advance each sequence with `setval` before the jobs resume.

## Symptom

A job takes an id with `SELECT nextval('order_ids')`, and ingests a row with it. The gateway halts before a seal. The operator runs `recover`, and loads the saved append. The job's next row gets the same id.
The append path takes only tables without keys, so nothing refuses the duplicate. With a seal before the halt, the test passes.

## Cause

The logged counters (`crates/gateway/src/sequencer/commit/sequences.rs`, `write_counters`) are WAL entries, which `recover` drops (`crates/cli/src/commands/recover.rs:94`).
The report lists the call only as a commit of an unknown statement, and neither it nor the runbook mentions sequences.

## Fix

Not attempted yet. Read the sequence entries of the saved WAL, and advance each counter that the snapshot has before writes resume. If part of the log is lost, the counters are unknown: name the sequences in the report.

## Cost

Not measured.
