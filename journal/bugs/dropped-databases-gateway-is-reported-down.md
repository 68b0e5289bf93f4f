# The gateway of a dropped database is reported as down for a new clone of that name

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_dropped_databases_gateway_is_reported_down.py`

## Symptom

After `database drop staging` and a new clone of that name, `status` had the critical `no_active_gateway`, and `gateway_down`, with no fault. Release 0.3.0 does the same.

## Cause

The gateway exits without a report of its stop, and reports are matched by the database's name for 24 hours.

## Fix

A metadata node forgets the gateways' reports of a name when that name passes to another database, or to none. That also covers a gateway that had died before the drop.

## Cost

Each report of a gateway compares the list of databases.
