# A replaced gateway acknowledges a discarded write as a duplicate

- Id: writes-16
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that checked clients' histories
- Test: `tests/regressions/test_replaced_gateway_acknowledges_a_duplicate.py`

## Symptom

A paused gateway woke after a failover and a `restore`, and answered 8 repeated writes as duplicates. None was stored.

## Cause

A reply with a commit sequence only waited until that position was durable. A duplicate logs nothing, so no replica checked the epoch.

## Fix

`confirm_reply` confirms the epoch for every duplicate: statements, ingests, commits, fences and `table restore`.

## Cost

One round trip to the log's replicas for each duplicate; not measured.
