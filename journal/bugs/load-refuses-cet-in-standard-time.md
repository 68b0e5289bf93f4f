# A load refuses `CET` in some weeks of standard time

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the clients and file loads
- Test: `tests/regressions/test_load_misreads_zone_abbreviations.py`

## Symptom

A regression: `2026-03-15 12:00:00 CET` was refused, though it has one meaning.

## Cause

An [earlier fix](load-misreads-zone-abbreviations.md) took 8 March to 7 November for the summer of every zone.

## Fix

The check computes the day and hour at which the zone's clocks change: by Europe's rule from 1996, and for `PST` by America's from 2007. Earlier years keep the wide range.

## Cost

None.
