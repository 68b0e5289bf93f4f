# A seal after a large DELETE pauses writes to read a table's lengths many times

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the engine
- Test: `tests/regressions/test_large_delete_pauses_writes_at_a_seal.py`

## Symptom

With 15 million rows of 450 bytes, one value of 100 KB and a limit of 128 MiB, a DELETE of 60% made an UPDATE of another table wait 16 s. Without that value, or before 439fc5a7, it waited 0.2 s.

## Cause

`predict_merges` (`crates/engine/src/writer/vacuum/merges.rs`) extends the `live_rows` of each merge by all deleted rows of the table, and `examine_table` reads each range. So the time is quadratic in the row count. `MAX_SCAN_DURATION` is checked only between tables.

## Fix

Overlapping ranges are united before they are read (`unite_live_rows`), so an examination reads each row at most once. In the test, which counts the engine's reads, they fell from 1,170 MB to 140 MB.
The wait in the case above fell to 0.7 s.

Reading only as many merges as DuckDB schedules at once was rejected: uneven deletes change which those are, and a missed merge is a failover.

## Cost

The one pass remains, as the cost of [reading the lengths](vacuum-of-adjacent-documents-fails-over.md). With 15 million distinct values of 450 bytes, the UPDATE waited 6.0 s. Each figure is from one run on a loaded machine.
