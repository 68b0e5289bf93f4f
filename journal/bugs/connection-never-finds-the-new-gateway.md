# A connection never finds a gateway that was down when it opened

- Id: clients-25
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_connection_never_finds_the_new_gateway.py`

## Symptom

After a failover to such a gateway, each statement raised `OutcomeUnknownError` after 120 s.

## Cause

`connect` listed the gateways once, and the metadata nodes list only running ones.

## Fix

A call that keeps failing lists them again every 2 s, and so does `wait_for_readers` after each round. The connection's cursors share the new list.

## Cost

One metadata request every 2 s for each failing call.
