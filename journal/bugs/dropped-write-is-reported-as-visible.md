# `/v1/snapshot` names a snapshot for a write that `recover` has dropped

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_dropped_write_is_reported_as_visible.py`

## Symptom

An append is acknowledged with commit sequence 14, the gateway halts, and `recover` drops the append. `GET /v1/snapshot?commit_sequence=14` then returns 200 with snapshot 3, which lacks the row.
A job that polls this to confirm its write, for example before it deletes its source file, takes it as stored. `load --wait` makes the same call. With a seal before the halt, the test passes.

## Cause

The replacement's snapshot takes the end of the dropped log as its commit sequence (`crates/gateway/src/term/replacement.rs:118`, `:225`), and `wait_for_snapshot` (`crates/gateway/src/sequencer/seal/progress.rs:101`) only compares numbers.
From the code, the same holds for the writes that `restore` and a discard of rejected appends remove.

## Fix

The snapshot of a recovery starts a new *generation* of commit sequences, at the next multiple of 2^40. `wait_for_write` confirms a number of an earlier generation only by its idempotency key, or by a retained snapshot of that generation, and otherwise fails.
So no record is needed that a crash could lose. A list of dropped ranges would also confirm old writes after their snapshots have expired, but needs a new format in Raft.

A discarded append leaves a key, so it is refused for `--idempotency-key-retention`, and reported as visible after that. A write that `restore` has undone was sealed first, and counts as one that a later DELETE has removed.

## Cost

Commit sequences exceed 32 bits after a `recover`. One key for each discarded append. No format change.
