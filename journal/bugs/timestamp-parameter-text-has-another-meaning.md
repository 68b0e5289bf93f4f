# Timestamp parameters with PM or a zone abbreviation become other times

- Id: answers-16
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_timestamp_parameter_text_has_another_meaning.py`

## Symptom

`10:00:00 PM` is 12 hours early, `BST` is read as Bangladesh, `PST` follows daylight saving time, and `GMT+2` has the opposite sign.

## Cause

crates/frontend/src/postgres/input.rs passes the suffix to DuckDB, which takes any word for a zone, ignores it for TIMESTAMP, and uses Java's abbreviations.

## Fix

crates/frontend/src/postgres/time_suffix.rs converts AM and PM, POSIX zones and 26 abbreviations to a 24-hour time with a numeric offset. The test compares each with PostgreSQL.
Another abbreviation in a `timestamptz`, words after an interval's clock time, and a date such as `01 02 03` are refused. Text with words after a time now has its type inferred, so the conversion also applies without a cast.
A string literal that this refuses keeps DuckDB's meaning, as other literals do.

## Cost

Such an undeclared parameter or literal takes one more call to infer its type. Not measured.
