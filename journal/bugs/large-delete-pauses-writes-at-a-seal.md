# A seal after a large DELETE pauses writes to read a table's lengths many times

- Id: new
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of the engine
- Test: `tests/regressions/test_large_delete_pauses_writes_at_a_seal.py`
- Known issue: After a large DELETE from a table of millions of long strings, one of which exceeds 1/2,700 of `--engine-memory-limit`, a seal can pause all statements that write for over 10 s.

## Symptom

With 15 million rows of 450 bytes, one value of 100 KB and a limit of 128 MiB, a DELETE of 60% made an UPDATE of another table wait 16 s. Without that value, or before 439fc5a7, it waited 0.2 s.

## Cause

`predict_merges` (`crates/engine/src/vacuum/merges.rs`) extends the `live_rows` of each merge by all deleted rows of the table, and `examine_table` reads each range. So the time is quadratic in the row count. `MAX_SCAN_DURATION` is checked only between tables.

## Fix

None yet.
