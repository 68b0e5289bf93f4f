# Valid values panic in the engine's conversions to and from Arrow

- Id: availability-9
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_valid_values_panic_in_conversions.py`

## Symptom

Each such ingest aborted the gateway's engine. So did a query of 2,048 BIT values of 1.1 million bits.

## Cause

crates/duckdb/src/normalize.rs checks only the values that are not NULL, but Arrow's cast converts the NULL slots too. `format_binary_values` (crates/values/src/export.rs) overflows its 32-bit offsets.

## Fix

`convert_array` zeroes the NULL slots of a decimal256 before Arrow's cast, at any depth and inside dictionaries.
`format_binary_values` bounds the text of a batch of BIT or BIGNUM values first, and returns an error that names the column.

## Cost

One more copy of a decimal256 column. Not measured.
