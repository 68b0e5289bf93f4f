# A JSON key that only some rows lack becomes NULL, not the default

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_missing_json_key_ignores_the_default.py`

## Symptom

A column took its default only if no object of the file had its key. Otherwise the objects without the key stored NULL.

## Cause

The conversion did not distinguish a missing key from null.

## Fix

A missing key takes a constant default. A computed default, which the reader's process cannot evaluate, is an error for such a file.

## Cost

A file in which only some objects have the key of a column with a computed default is refused.
