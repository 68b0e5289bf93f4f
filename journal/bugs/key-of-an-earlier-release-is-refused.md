# After an upgrade, the retry of a write that 0.3.0 committed is refused as a different request

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_key_of_an_earlier_release_is_refused.py`
- Known issue: A key that 0.3.0 committed after `USE`, or for a transaction outside `main` after any `SET`, has an unknown outcome on a retry after the upgrade, although its write is stored. Check the rows before you use a new key.

## Symptom

A job on 0.3.0 runs `USE sales` and a write with a key. The cluster is upgraded, and the job retries. The error says "use a new key for each write", and doing so stores the rows twice.
A transaction with qualified names is affected too, if its session has any state. This is a regression of [key-fingerprint-ignores-the-schema](key-fingerprint-ignores-the-schema.md).

## Cause

`add_search_path` and `add_written_tables` (crates/gateway/src/sequencer/request/search_path.rs) do not accept the hash without a search path, which is the only one that 0.3.0 stores.

## Fix

Partly fixed. The refusal now has the outcome `unknown`, and says to check the tables before a new key is used, so following it repeats no write.

The key is still not recognized. Its fingerprint equals that of the same statement without `USE`, which must be refused. Marking every new fingerprint would make 0.3.0 refuse all retries after a failback.
Suggested: commit the sequence at which this release first served, and accept untagged keys below it.

## Cost

Not measured.
