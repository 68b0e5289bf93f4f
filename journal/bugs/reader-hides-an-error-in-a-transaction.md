# In a transaction, a reader reports an invalid statement as an aborted transaction

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of answers
- Test: `tests/regressions/test_reader_hides_an_error_in_a_transaction.py`

## Symptom

After `BEGIN`, `FROM missing_table` raises a TransactionException. A stock connection raises the CatalogException.

## Cause

The EXPLAIN of `_list_operators` (clients/python/src/pagelayer/planner_faults.py) fails and aborts the transaction, and its error is discarded.

## Fix

If the EXPLAIN or DESCRIBE of a check fails and has aborted the transaction, `_try_fetch_rows` raises its error.

## Cost

The error then quotes the statement with that prefix.
