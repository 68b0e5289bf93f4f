# A vacuum that runs out of memory causes a failover at nearly every seal

- Id: availability-7
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_failing_vacuum_causes_failovers.py`
- Known issue: If a table's last row groups hold more than `--engine-memory-limit`, as with values of several MB, the checkpoint's vacuum fails and nearly every seal causes a failover. Set `--vacuum-percent=0`.

## Symptom

Appends of 4 MB documents under `--engine-memory-limit=512MiB` caused failovers, which went on during small writes to another table.

## Cause

The vacuum merges those row groups and pins a vector of up to 2,048 values. Running out of memory invalidates DuckDB. Nothing remembers the failure, so a later seal repeats it (crates/engine/src/vacuum.rs).

## Fix

Not attempted yet. Suggested: after such a failure, keep the vacuum off for that table or for a doubling time, across terms, and report it in `status`.

## Cost

Not measured.
