# A `Writer` writes to another database that has taken over a gateway's address

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that read the code for leads
- Test: `tests/regressions/test_writer_follows_a_reused_address.py`

## Symptom

A `Writer` had written a row. The gateway at its first address was restarted for a clone, and the next write was acknowledged and stored in the clone.

## Cause

A `Writer` is given addresses and no database, so it did not send the header of [the earlier fix](write-reaches-another-database.md).

## Fix

A gateway names its database in the Flight session options. A `Writer` reads them when it first connects, and sends the name from then on.
A stock client's request is the same bytes whichever database it means, so no server can tell. It is protected only if it sends `pagelayer-database`.

[What remains of this](stock-client-follows-a-reused-address.md) is open.

## Cost

One more call for each `Writer`, or for each connection to a gateway of 0.3.0, which is not protected.
