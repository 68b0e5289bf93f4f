# An engine cannot spill again after its disk was full

- Id: availability-13
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_spilling_stays_broken_after_a_full_disk.py`
- Known issue: If the data directory of a gateway or query service is full at its engine's first spill, large queries keep failing after space is freed. Restart that process.

## Symptom

A query that spills still failed 30 s after the space was back, on the gateway and on the query service.

## Cause

DuckDB fixes `max_temp_directory_size` at 90% of the space that is free at its first spill, and crates/engine/src/database.rs does not set it.

## Fix

Not attempted yet. Suggested: set `max_temp_directory_size` explicitly, to the disk's size.

## Cost

Not measured.
