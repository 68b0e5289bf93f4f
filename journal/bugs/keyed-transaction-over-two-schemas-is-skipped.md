# A keyed transaction that uses two schemas is skipped if its key is reused after another `USE`

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that read the code; another one reproduced it
- Test: `tests/regressions/test_keyed_transaction_over_two_schemas_is_skipped.py`

## Symptom

`INSERT INTO totals FROM a.rates UNION FROM b.rates` commits with a key after `USE a`. After `USE b` the same commit is acknowledged as a duplicate, and `b.totals` stays empty.

## Cause

A commit's tag covered only the set of schemas that the transaction had used.

## Fix

The tag also covers the schemas that each statement has written, in order. Two attempts that write the same tables, and read different ones from the same schemas, still match.

[A later fix](keyed-transaction-with-other-sources-is-skipped.md) has replaced this one.

## Cost

None measured.
