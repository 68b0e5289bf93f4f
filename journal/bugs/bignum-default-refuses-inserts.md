# A table with a default of over 38 digits refuses every INSERT statement

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the gateway's writes and the storage nodes
- Test: `tests/regressions/test_bignum_default_refuses_inserts.py`

## Symptom

The statement is refused, because "DuckDB gives no plan that shows what it changes". Release 0.3.0 does the same.

## Cause

`json_serialize_plan` returns an empty string for a plan with a BIGNUM value. The guard's substitute, `INSERT INTO t DEFAULT VALUES`, has the default too (`inspect_target` in crates/engine/src/guard/unplanned.rs).

## Fix

The plan of a `DELETE` has the table's definition, with unbound defaults. If the substitute binds but has no plan, the guard analyzes an insert from that definition. It finds triggers by their names, as for any statement without a plan. `UPDATE`, which failed too, takes the same path.

## Cost

If such a write reaches a trigger, it locks every table, waits for a checkpoint, and needs a token that may write all tables.
