# `to_timestamp` after a comparison inverts AT TIME ZONE

- Id: answers-17
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_to_timestamp_after_comparison_inverts_time_zone.py`

## Symptom

With `Asia/Tokyo`, the bound is 18 hours early. In parentheses it is right.

## Cause

crates/frontend/src/postgres/datetime_functions/mod.rs writes `CAST(text AS TIMESTAMP)` after `<`, `=` or `>`, without checking that the call is the whole operand.

## Fix

The shortcut applies only if the call is the whole right operand of a comparison: no operator, cast or AT follows it, and it is not a named argument or the body of a lambda.

## Cost

None.
