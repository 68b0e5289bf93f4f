# A stale partition record hid appends, and halted the database

- Id: writes-11
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_stale_partition_record_hides_appends.py`

## Symptom

After a build-and-swap migration ran twice, statements on the new table missed acknowledged appends. An INSERT and a DROP TABLE then halted the gateway.

## Cause

`DROP SCHEMA` leaves the registry row of a renamed table. The row counted as live again once a new table had the same partition names, so statements locked and applied the wrong table.

## Fix

Storing a row deletes any row with the same schema and stem. For databases that already have two such rows, only the one whose view reads the newest partition is live.

Not repaired: a database that 0.3.0 has already halted this way still needs `recover`. Its rejected appends belong to a table that a later statement dropped, so no write can be saved. If 0.3.0 rolled the stale record and so created its view again, both records count as live; that state was not reproduced.

## Cost

A window function in the registry query; not measured.
