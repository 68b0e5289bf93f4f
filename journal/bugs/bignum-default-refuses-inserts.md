# A table with a default of over 38 digits refuses every INSERT statement

- Id: new
- Section: writes
- Rank: 3
- Status: open
- Found by: a model that tested the gateway's writes and the storage nodes
- Test: `tests/regressions/test_bignum_default_refuses_inserts.py`
- Known issue: A table whose `BIGNUM` column has a numeric default of over 38 digits refuses `INSERT` statements. Write the default as a string.

## Symptom

The statement is refused, because "DuckDB gives no plan that shows what it changes". Release 0.3.0 does the same.

## Cause

`json_serialize_plan` returns an empty string for a plan with a BIGNUM value. The guard's substitute, `INSERT INTO t DEFAULT VALUES`, has the default too (`inspect_target` in crates/engine/src/guard/unplanned.rs).

## Fix

Not attempted. The guard would need another source for the table's constraints and triggers.

## Cost

None.
