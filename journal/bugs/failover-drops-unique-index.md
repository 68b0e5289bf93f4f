# A failover drops a UNIQUE index that names a temporary type

- Id: writes-32
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_failover_drops_unique_index.py`
- Known issue: If an imported UNIQUE index names a temporary type, a failover after a write to its table drops the index, and duplicates are then stored. Before the import, create the index again without that type.

## Symptom

A session creates the type and inserts a row, and the gateway is killed. After the next seal, the same insert succeeds again.

## Cause

The new engine cannot bind the index, so crates/engine/src/index_repair.rs drops it to let the checkpoint run.

## Fix

Not attempted yet. Refuse the import, or writes to a table that has such an index or has lost a unique one.

## Cost

Not measured.
