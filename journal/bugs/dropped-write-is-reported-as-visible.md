# `/v1/snapshot` names a snapshot for a write that `recover` has dropped

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_dropped_write_is_reported_as_visible.py`
- Known issue: After `recover`, `GET /v1/snapshot?commit_sequence=N` reports a dropped write as visible. Do not rely on it for writes from before the halt: check the rows.

## Symptom

An append is acknowledged with commit sequence 14, the gateway halts, and `recover` drops the append. `GET /v1/snapshot?commit_sequence=14` then returns 200 with snapshot 3, which lacks the row.
A job that polls this to confirm its write, for example before it deletes its source file, takes it as stored. `load --wait` makes the same call. With a seal before the halt, the test passes.

## Cause

The replacement's snapshot takes the end of the dropped log as its commit sequence (`crates/gateway/src/term/replacement.rs:118`, `:225`), and `wait_for_snapshot` (`crates/gateway/src/sequencer/seal/progress.rs:101`) only compares numbers.
From the code, the same holds for the writes that `restore` and a discard of rejected appends remove.

## Fix

Not attempted yet. Record the range of dropped commit sequences with the lineage, and refuse a wait for one of them.

## Cost

Not measured.
