# `SET GLOBAL TimeZone` misses open cursors

- Id: clients-19
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_global_time_zone_misses_open_cursors.py`

## Symptom

After the zone is set to `Asia/Tokyo`, an earlier cursor stores `09:00` as an instant in the old zone.

## Cause

`_change_setting` (clients/python/src/pagelayer/dbapi/executor.py) updates only its own session. The other cursors' local connections follow the global setting, but their gateway sessions do not.

## Fix

Before each call, a connection gives its gateway session the instance's zone, unless DuckDB reported after its last SET or RESET that it has a zone of its own.

## Cost

Not measured.
