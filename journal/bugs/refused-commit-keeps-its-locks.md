# A commit that is refused for its key keeps the transaction's locks

- Id: availability-26
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that reviewed the design
- Test: `tests/regressions/test_refused_commit_keeps_its_locks.py`

## Symptom

After a commit with a reused idempotency key, other jobs' writes to the table waited 30 s, and the client could not roll back.

## Cause

The front end forgot the transaction's id before the commit, and the sequencer returned the key's error before it ended the transaction.

## Fix

`commit_transaction` has one exit, which rolls back whatever is still open.

## Cost

None known; not measured.
