# A vacuum that runs out of memory causes a failover

- Id: availability-7
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_failing_vacuum_causes_failovers.py`
- Known issue: If a table's last row groups hold more than `--engine-memory-limit`, as with values of several MB, the vacuum causes one failover of each gateway, and then rests for an hour or more. Set `--vacuum-percent=0`.

## Symptom

Appends of 4 MB documents under `--engine-memory-limit=512MiB` caused failovers, which went on during small writes to another table.

## Cause

The vacuum merges those row groups and pins a vector of up to 2,048 values. Running out of memory invalidates DuckDB. Nothing remembers the failure, so a later seal repeats it (crates/engine/src/vacuum.rs).

## Fix

Partly fixed. After a vacuum has run out of memory, its gateway runs none for an hour, and for twice as long after each further failure (`VacuumBackoff`). So each gateway fails once in that time, instead of at nearly every seal.

The first failover remains. Predicting it was rejected on paper: DuckDB has one vacuum setting for all tables, so one table of large values that is never merged would stop the vacuum of every table for good.
Suggested: estimate each mergeable row group's vectors from the checkpoint's metadata, with DuckDB's merge rules.

## Cost

While the vacuum is suspended, no table's small or partly deleted row groups are merged. `status` does not report that.
