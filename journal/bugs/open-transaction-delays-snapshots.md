# One open transaction makes snapshots over a minute old

- Id: availability-22
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that reproduced the admitted limits
- Test: `tests/regressions/test_open_transaction_delays_snapshots.py`
- Known issue: While a transaction that has written stays open beside loads of an indexed table, snapshots come ever later, over a minute apart, until the transaction is cancelled. Keep transactions short.

## Symptom

With default settings the data's age passed a minute, upserts of a third table waited, and the transaction was cancelled.

## Cause

The transaction blocks checkpoints, so each snapshot needs a fork, and each fork replays the whole WAL.

## Fix

Not attempted yet. Suggested: continue from the previous fork.

The test shows the growing replay by the cancellation at `--fork-timeout=2s`, with 100,000 new rows for each seal. It does not port the script's bounds on the data's age and on the upserts' latency, which depend on the machine's speed.

## Cost

Not measured.
