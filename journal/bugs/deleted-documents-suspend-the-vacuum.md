# Deleted large values keep every table's vacuum suspended

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of writes
- Test: `tests/regressions/test_deleted_documents_suspend_the_vacuum.py`
- Known issue: If large values have suspended the vacuum, deleting their rows does not resume it while the table keeps most of its other rows. Restart the gateways with a higher `--engine-memory-limit`.

## Symptom

Under a limit of 64 MiB, a table gets 80 values of 1 MB among 920 short ones, and the 80 rows are deleted. No table is vacuumed any more, also after a failover and after the estimate's 60 s.
The deleted values stay in the file, so `sum(strlen(body))` and a copy of the 920 short rows run out of memory on the gateway.

This is a regression of [the estimate](failing-vacuum-causes-failovers.md). The test passes with the code before it and with 0.3.0. On the same data and limit, the earlier code merges the table without a failure.

## Cause

`list_row_groups` (`crates/engine/src/vacuum/large_values.rs`) scales the stored string bytes by the share of live rows, so it counts 92% of the deleted values. Only the suspended vacuum would remove them.

## Fix

None was tried. An attempt under `VacuumBackoff` after each deletion from that table would end the suspension, at the risk of one failover.

## Cost

Not measured.
