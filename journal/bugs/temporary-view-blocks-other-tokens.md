# A temporary view blocks other limited tokens

- Id: availability-29
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the PostgreSQL port
- Test: `tests/regressions/test_temporary_view_blocks_other_tokens.py`

## Symptom

After temporary views named `orders` and `select`, another limited token could run neither `FROM staging.orders` nor `SELECT 1`, also after that session had ended.

## Cause

crates/engine/src/guard/mod.rs records each approved definition in the engine's shared map, which only grows, and gives a grant the sequences of that map without confirming them.

## Fix

The change for [stored-object-stops-other-tokens-queries](stored-object-stops-other-tokens-queries.md) cured it: if a statement seems to reach a sequence through a view, the guard loads the definitions from the connection's own catalog. The test fails on 0.3.0 and passes now. The original script passes too.

## Cost

Not measured.
