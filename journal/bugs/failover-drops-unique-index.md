# A failover drops a UNIQUE index that names a temporary type

- Id: writes-32
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_failover_drops_unique_index.py`

## Symptom

A session creates the type and inserts a row, and the gateway is killed. After the next seal, the same insert succeeds again.

## Cause

The new engine cannot bind the index, so crates/engine/src/writer/index_repair.rs drops it to let the checkpoint run.

## Fix

The index is still dropped, because no checkpoint can run with it. Its table then [refuses every write that could add a key](failed-index-rebuild-admits-duplicates.md), until the user drops the view that records the index.

## Cost

That table accepts only deletes meanwhile.

Speed was not measured.
