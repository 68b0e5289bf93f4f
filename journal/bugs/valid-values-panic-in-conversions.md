# Valid values panic in the engine's conversions to and from Arrow

- Id: availability-9
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_valid_values_panic_in_conversions.py`
- Known issue: An ingest of decimal256 with a large number behind a NULL, or a gateway query with over 2^31 bits of BIT values in one batch, causes a failover. Send decimal128, and select fewer long BIT values.

## Symptom

Each such ingest aborted the gateway's engine. So did a query of 2,048 BIT values of 1.1 million bits.

## Cause

crates/duckdb/src/normalize.rs checks only the values that are not NULL, but Arrow's cast converts the NULL slots too. `format_binary_values` (crates/values/src/export.rs) overflows its 32-bit offsets.

## Fix

Not attempted yet. Suggested: convert decimal256 with `try_unary`, which skips NULLs. Sum the lengths of BIT values first, and return an error.

## Cost

Not measured.
