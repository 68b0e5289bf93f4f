# `SET GLOBAL TimeZone` misses open cursors

- Id: clients-19
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_global_time_zone_misses_open_cursors.py`
- Known issue: With `pagelayer.connect`, cursors that were open before `SET GLOBAL TimeZone` keep storing instants in the old zone. Set the zone before you open cursors, or on each cursor.

## Symptom

After the zone is set to `Asia/Tokyo`, an earlier cursor stores `09:00` as an instant in the old zone.

## Cause

`_change_setting` (clients/python/src/pagelayer/dbapi/executor.py) updates only its own session. The other cursors' local connections follow the global setting, but their gateway sessions do not.

## Fix

Not attempted yet. Follow `instance.time_zone` in each session that has not set its own.

## Cost

Not measured.
