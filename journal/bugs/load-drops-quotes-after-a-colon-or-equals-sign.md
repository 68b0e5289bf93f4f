# A load drops quotes beside `=` or `:` in a cell, and rounds fractional years

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the clients and file loads
- Test: `tests/regressions/test_load_garbles_escapes_in_cells.py`

## Symptom

`[size='XL']` and `['Dune': a novel]` lost their quotes, `{"a": "123"}` became a number in `STRUCT(a JSON)`, and the interval `0.01 years` became 0. 0.3.0 did the same.

## Cause

The [check of quotes](load-garbles-escapes-in-cells.md) took `=` and `:` for separators everywhere. It had no rule for JSON fields, or for units above a second.

## Fix

Only the first `:` of a struct's entry and the first `=` of a map's are separators; in a type with both kinds, the first of each. A cell that is JSON and has a string for a JSON field is refused. So is a fraction of a year or a longer unit that is no whole month, and of a quarter that is no whole day.

## Cost

A cell for a type with a JSON field is parsed once more. Not measured.
