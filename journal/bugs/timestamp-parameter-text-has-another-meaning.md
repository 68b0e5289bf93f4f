# Timestamp parameters with PM or a zone abbreviation become other times

- Id: answers-16
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_timestamp_parameter_text_has_another_meaning.py`
- Known issue: On the PostgreSQL port, a timestamp parameter sent as text with `PM`, a zone abbreviation such as `BST`, or `GMT+2` silently becomes another time than in PostgreSQL. Send ISO text with a numeric offset.

## Symptom

`10:00:00 PM` is 12 hours early, `BST` is read as Bangladesh, `PST` follows daylight saving time, and `GMT+2` has the opposite sign.

## Cause

crates/frontend/src/postgres/input.rs passes the suffix to DuckDB, which takes any word for a zone, ignores it for TIMESTAMP, and uses Java's abbreviations.

## Fix

Not attempted yet. Accept only ISO text with a numeric offset, `Z`, `UTC` or an Area/City name, as zone.rs does for SET TIME ZONE. The intervals `10:00:00 ago` and `02:00:00 1 day`, and the date `01 02 03`, are misread too.

## Cost

Not measured.
