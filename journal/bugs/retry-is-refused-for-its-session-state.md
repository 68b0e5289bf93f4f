# A true retry is refused as a different request, although the search path does not change its tables

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_retry_is_refused_for_its_session_state.py`

## Symptom

Release 0.3.0 answers each of these retries as a duplicate. They are regressions of [key-fingerprint-ignores-the-schema](key-fingerprint-ignores-the-schema.md):

- A transaction writes `sales.orders` in a session without state, and is retried after `SET TimeZone`.
- A script with only qualified names creates a table and fills it after `USE`, and is retried without `USE`.
- `CREATE OR REPLACE TABLE sales.rates AS FROM rates` copies `main.rates` after `USE sales`, and is retried after the same `USE`.

## Cause

In crates/gateway/src/sequencer/request/search_path.rs, `add_written_tables` takes any state for a search path. `add_search_path` stores the search path if a statement does not bind yet, and the third retry binds to the new table.

## Fix

The low 21 bits of a fingerprint now carry a tag: a hash of the search path, and whether the write depended on it. So the gateway can tell the same request under another search path from a different request.
It is a duplicate if the paths are equal, if neither attempt depends on its path, or if the retry names only tables outside `main` by qualified names. A commit's tag has the schemas that it has used, whatever its session's state.
Otherwise it is refused. Unless both attempts depend on search paths, the outcome is `unknown`, and the error says to check the tables first.

## Cost

A reused key with other values is missed with a probability of about 2^-23 instead of 2^-44, and two search paths share a tag with 2^-20. After a failback, 0.3.0 refuses the retry of a tagged write.
