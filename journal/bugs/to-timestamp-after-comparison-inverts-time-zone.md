# `to_timestamp` after a comparison inverts AT TIME ZONE

- Id: answers-17
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_to_timestamp_after_comparison_inverts_time_zone.py`
- Known issue: On the PostgreSQL port, `column >= to_timestamp(text, format) AT TIME ZONE zone` shifts the bound in the wrong direction, and selects the wrong rows. Put the bound in parentheses.

## Symptom

With `Asia/Tokyo`, the bound is 18 hours early. In parentheses it is right.

## Cause

crates/frontend/src/postgres/datetime_functions/mod.rs writes `CAST(text AS TIMESTAMP)` after `<`, `=` or `>`, without checking that the call is the whole operand.

## Fix

Not attempted yet. Use the shortcut only if the next token ends the operand.

## Cost

Not measured.
