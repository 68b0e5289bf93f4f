# A load misreads dates

- Id: clients-26
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_load_misreads_dates.py`

## Symptom

`31-Dec-30` became 1930. A nested `25/01/27` became the year 25. `--date-order ymd` was ignored for `27-Jan-25`.

## Cause

A fixed century pivot; DuckDB's cast takes any first number for the year; and a month's name always implied day-first.

## Fix

The years 30 to 49, about which programs disagree, are refused. A moving window was rejected, because it would silently change birth dates and depend on the clock. Text that reaches DuckDB's cast must start with a year of four digits. The option wins unless a four-digit year contradicts it. Dotted dates stay day-first without the option, as the manual says.

## Cost

Files with the years 30 to 49 in two digits, and nested dates with short years, are refused.
