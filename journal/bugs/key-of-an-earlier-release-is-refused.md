# After an upgrade, the retry of a write that 0.3.0 committed is refused as a different request

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_key_of_an_earlier_release_is_refused.py`

## Symptom

A job on 0.3.0 runs `USE sales` and a write with a key. The cluster is upgraded, and the job retries. The error says "use a new key for each write", and doing so stores the rows twice.
A transaction with qualified names is affected too, if its session has any state. This is a regression of [key-fingerprint-ignores-the-schema](key-fingerprint-ignores-the-schema.md).

## Cause

`add_search_path` and `add_written_tables` (crates/gateway/src/sequencer/request/search_path.rs) do not accept the hash without a search path, which is the only one that 0.3.0 stores.

## Fix

The fingerprint of such a key equals that of the same statement without `USE`, which must be refused. So the first term of this release notes the highest commit sequence among the stored keys,
and keys up to it are compared as 0.3.0 compares them. The number is kept in the position of the lineage marker (`commit/protected.rs`), and passes to the next lineage at a restore or a clone. New protected tables get the marker at once.

Marking every new fingerprint was rejected: 0.3.0 would refuse all retries after a failback. Accepting the key if the write does not bind without `USE` was rejected too: a `CREATE TABLE` that has run in `main` no longer binds there.

## Cost

One more query at a term's start. The marker's position changes, which 0.3.0 ignores. A failover before the first seal after the upgrade makes the keys until then ignore the search path, as in 0.3.0.
If a gateway of 0.3.0 serves again after that seal, the retry of its keyed write after `USE` is refused by a newer one, with the outcome `unknown`.
