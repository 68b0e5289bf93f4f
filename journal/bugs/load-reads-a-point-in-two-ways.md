# A load reads the points of two files in different ways

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of answers
- Test: `tests/regressions/test_load_reads_a_point_in_two_ways.py`

## Symptom

The column holds 12.5 and 1234567. With the files in the other order, the load is refused.

## Cause

`check_has_no_digit_groups` (crates/loader/src/common_types.rs) takes only a plain integer in another file for a sign of digit groups.

## Fix

The load also asks for `decimal` if another file has a decimal comma for certain. This was a regression of [load-refuses-three-decimal-places](load-refuses-three-decimal-places.md).

## Cost

None.
