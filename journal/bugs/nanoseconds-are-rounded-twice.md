# A cast of a TIMESTAMPTZ_NS to milliseconds rounds twice

- Id: new
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of time zones
- Test: `tests/regressions/test_nanoseconds_are_rounded_twice.py`

## Symptom

An ingest stored 0.4996 ms as 1 ms. Release 0.3.0 stored 0 ms.

## Cause

`cast_vector` (`crates/duckdb/src/zoned_nanoseconds.rs`) rounds to microseconds first.

## Fix

Between the two casts, `round_to_odd` replaces an inexact number of microseconds with its odd neighbour, which is never a midpoint. A path through TIMESTAMP_NS was rejected: DuckDB has no cast from it to TIMESTAMP_S.
The reference of `tests/test_ingest_equivalence.py` had the same two steps. It now adds the zone's offset to DuckDB's own rounding.

## Cost

The registered casts stay slower than DuckDB's, also in UTC. Before this fix, the finder measured 0.65 s instead of 0.09 s for 10 million rows.
