# A stock client writes to another database that has taken over a gateway's address

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_stock_client_follows_a_reused_address.py`
- Known issue: If a gateway's address passes to a gateway of another database, such as a clone, a client other than the Python package and the commands writes to that database. Send the header `pagelayer-database`.

## Symptom

An HTTP client had written a row. The gateway at its address was restarted for a clone, and the next write was stored in the clone.

## Cause

The request names no database, and the token is valid for both. This remains after [an earlier fix](writer-follows-a-reused-address.md).

## Fix

None is possible on the server for a request without a session: it has the same bytes whichever database it means. Requiring the header would break every stock client of 0.3.0.

## Cost

None.
