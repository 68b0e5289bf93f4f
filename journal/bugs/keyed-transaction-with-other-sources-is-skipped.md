# A keyed transaction is skipped if its key is reused after a `USE` that changes only its sources

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_keyed_transaction_with_other_sources_is_skipped.py`
- Known issue: If a transaction's idempotency key is reused after another `USE`, and the same text writes the same tables but reads other ones from the same set of schemas, it is acknowledged as a duplicate and not stored. Give each job its own keys.

## Symptom

`INSERT INTO a.totals SELECT id FROM orders, a.rates, b.rates` committed with a key after `USE a`. After `USE b`, it reads another `orders`, but the commit was acknowledged as a duplicate.

## Cause

A commit's tag covers the written schemas of each statement, but only the set of the read ones. This remains after [an earlier fix](keyed-transaction-over-two-schemas-is-skipped.md).

## Fix

The earlier fix left this case out. A tag of the read tables was not attempted.

## Cost

None.
