# After `recover`, a sequence repeats the ids that the saved appends hold

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_sequence_repeats_after_recover.py`

## Symptom

A job takes an id with `SELECT nextval('order_ids')`, and ingests a row with it. The gateway halts before a seal. The operator runs `recover`, and loads the saved append. The job's next row gets the same id.
The append path takes only tables without keys, so nothing refuses the duplicate. With a seal before the halt, the test passes.

## Cause

The logged counters (`crates/gateway/src/sequencer/commit/sequences.rs`, `write_counters`) are WAL entries, which `recover` drops (`crates/cli/src/commands/recover.rs:94`).
The report lists the call only as a commit of an unknown statement, and neither it nor the runbook mentions sequences.

## Fix

`recover` reads the sequence entries of the WAL as it rebuilds it, also before each truncation (`wal/sequence_values.rs`), and hands the furthest counters to the next term [as it does the fences](recover-forgets-fences.md). That term advances each sequence that is behind, before it serves.
If part of the log is unreadable, the command says that a sequence may repeat its values.

## Cost

One pass over the saved WAL; not measured.
