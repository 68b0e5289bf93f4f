# Deleted large values keep every table's vacuum suspended

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_deleted_documents_suspend_the_vacuum.py`

## Symptom

Under a limit of 64 MiB, a table gets 80 values of 1 MB among 920 short ones, and the 80 rows are deleted. No table is vacuumed any more, also after a failover and after the estimate's 60 s.
The deleted values stay in the file, so `sum(strlen(body))` and a copy of the 920 short rows run out of memory on the gateway.

This is a regression of [the estimate](failing-vacuum-causes-failovers.md). The test passes with the code before it and with 0.3.0. On the same data and limit, the earlier code merges the table without a failure.

## Cause

The estimate (`crates/engine/src/writer/vacuum/large_values.rs`) scaled the stored string bytes by the share of live rows, so it counted 92% of the deleted values. Only the suspended vacuum would remove them.

## Fix

Statistics no longer suspend the vacuum of a table with deleted rows. The engine [reads the lengths of its live rows](vacuum-of-adjacent-documents-fails-over.md) instead.

## Cost

While such a table's merge stays too large, its values are read up to the first large vector at most once a minute, and within `--vacuum-percent` of the time. Writes are paused meanwhile. Not measured.
