# A header such as `Origin,Destination` is refused for a new table of only text

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_refuses_ordinary_text_headers.py`

## Symptom

A regression: the manual of 0.3.0 promised that these load, with a warning. `Origin,Destination`, `FirstName,LastName`, `source,target`, `Vorname;Nachname;Stadt` and Chinese names are refused, so a nightly `--mode replace` of such a table stops after the upgrade. Files without a header still lose their first row if it has a word such as `City` or `Company`, or if a column repeats its values.

## Cause

`find_header_by_shape` (crates/loader/src/csv_layout.rs:499) demands a name that is one of 23 English words or differs in case from the values.

## Fix

The rule is removed, and the warning stays. That reopens a part of [the bug that it was meant to fix](load-mistakes-headers-and-totals.md).

## Cost

Not measured.
