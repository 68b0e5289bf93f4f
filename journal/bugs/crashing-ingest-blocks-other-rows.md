# One crashing ingest gets ingests of other rows into its table refused

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the quarantine
- Test: `tests/regressions/test_crashing_ingest_blocks_other_rows.py`

## Symptom

A regression. A trigger crashes the engine only for a negative id. After one ingest of `-1`, an ingest of `1` fails with "this statement has crashed the engine". So it does after the trigger is replaced. 0.3.0 stored the row.
The manual says that other values are refused only after three crashes. Small ingests with a key, small files and `INSERT` still work.
After a crashing ingest of 48 MB into a table with a trigger, the next of that size is refused even with a key. No test covers that form.

## Cause

The [quarantine identifies an ingest](quarantine-misses-repeated-crashes.md) by `Spool::get_hash` (crates/gateway/src/sequencer/transaction/operation.rs:417). That is 0 unless the request has a key or a transaction (crates/gateway/src/sequencer/request/requests.rs:80).
From 32 MiB, an ingest into a table with a trigger runs as an `INSERT` from a buffer table, whose text is the same for all rows (operation.rs:413).

## Fix

`Load::run` hashes the rows if the request has not. The INSERT of a large ingest into a table with a trigger has that hash in a comment; a model that checked this ran it once with a key, and it has no test.
A random identity for rows without a hash was tried and undone: an ingest that crashed the engine by a signal, beside other statements, was then never refused.

## Cost

An ingest without a key that takes the statement path reads its spool once more. Appends and staged loads do not. Not measured.
