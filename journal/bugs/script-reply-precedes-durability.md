# A script of several transactions is answered before what it has read is durable

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the gateway's commits
- Test: `tests/regressions/test_script_reply_precedes_durability.py`

## Symptom

A script of three transactions returned another client's update, and a value of `nextval`, while the storage nodes were paused. After a failover the update was missing, and `nextval` returned the same value. 0.3.0 has the bug too.

## Cause

`confirm_reply` waits only for the outcome's commit sequence, if it has one. `Outcome::append` keeps that of an earlier transaction.

## Fix

A script of several transactions that has committed one also waits until all visible state is durable, as a query does.

## Cost

One more round trip to the storage nodes for such a script.
