# A filter on `date_trunc` gets no incremental refresh in `Etc/UTC`

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of time zones
- Test: `tests/regressions/test_utc_alias_loses_incremental_refresh.py`

## Symptom

None of four runs was incremental, against three in `UTC`.

## Cause

`has_time_zone` (`crates/query/src/plan/analyser.rs`) holds for any zone but the default.

## Fix

The names that the time zone database has for UTC and GMT count as UTC. Other zones with a fixed offset still [decline the comparison](hour-filter-matches-the-repeated-hour.md#cost).
