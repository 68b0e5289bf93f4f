# The PostgreSQL port drops the time after a lowercase `t`, a `PM` before an offset, and the `ago` of an interval literal

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the PostgreSQL port
- Test: `tests/regressions/test_time_text_loses_its_time_or_sign.py`

## Symptom

`'2026-01-05t10:00:00z'::timestamp`, which is valid in RFC 3339, is midnight, also as a parameter. PostgreSQL gives 10:00 and 0.3.0 an error, so this is a regression. As on 0.3.0, `'2026-01-05 10:00:00 PM+02'::timestamp` is 10:00 instead of 22:00, and `interval '1 day 02:00:00 ago'` is positive.

## Cause

`split_suffix` (crates/frontend/src/postgres/time_suffix.rs:25) accepts only an uppercase `T`. `convert_suffix` then takes `t10:00:00z` or `PM+02` for a POSIX zone, which a TIMESTAMP drops (line 75). `convert_interval` (input.rs) refuses words after a clock time, but an interval literal does not reach it.

## Fix

A lowercase `t` separates the date from the time, and AM or PM is split from a positive offset. PostgreSQL reads `PM-02` as a POSIX zone. After a date without a time, an unknown word is refused. An interval literal with words after its clock time is refused, as a parameter is.

## Cost

None.
