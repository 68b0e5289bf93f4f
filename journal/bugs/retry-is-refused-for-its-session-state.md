# A true retry is refused as a different request, although the search path does not change its tables

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_retry_is_refused_for_its_session_state.py`
- Known issue: The retry of a stored write can be refused as a different request if its session has other settings, or if the write has created a table that hides one it read. Repeat each `SET` and `USE`, and check the rows before you use a new key.

## Symptom

Release 0.3.0 answers each of these retries as a duplicate. They are regressions of [key-fingerprint-ignores-the-schema](key-fingerprint-ignores-the-schema.md):

- A transaction writes `sales.orders` in a session without state, and is retried after `SET TimeZone`.
- A script with only qualified names creates a table and fills it after `USE`, and is retried without `USE`.
- `CREATE OR REPLACE TABLE sales.rates AS FROM rates` copies `main.rates` after `USE sales`, and is retried after the same `USE`.

## Cause

In crates/gateway/src/sequencer/request/search_path.rs, `add_written_tables` takes any state for a search path. `add_search_path` stores the search path if a statement does not bind yet, and the third retry binds to the new table.

## Fix

Not attempted yet. Store the search path beside the hash instead of mixing them, and refuse only if the paths differ and the write has an unqualified name.

## Cost

Not measured.
