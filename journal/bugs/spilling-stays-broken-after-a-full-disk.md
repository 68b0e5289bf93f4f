# An engine cannot spill again after its disk was full

- Id: availability-13
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_spilling_stays_broken_after_a_full_disk.py`

## Symptom

A query that spills still failed 30 s after the space was back, on the gateway and on the query service.

## Cause

DuckDB fixes `max_temp_directory_size` at 90% of the space that is free at its first spill, and crates/engine/src/database.rs does not set it.

## Fix

After an error of that limit, the engine raises `max_temp_directory_size` before each request to 90% of the free space, if that is more (crates/engine/src/database/spill_limit.rs). The disk's size as a fixed limit would let a query fill the disk.

## Cost

One `statvfs` for each request of such an engine. Not measured.
