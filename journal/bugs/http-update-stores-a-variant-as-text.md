# Over HTTP, an update stores an array in a VARIANT column as text

- Id: new
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the last fixes before the release
- Test: `tests/regressions/test_http_update_stores_a_variant_as_text.py`

## Symptom

The write is acknowledged, and the column holds the JSON text as a string. 0.3.0 stores the array.

## Cause

Arrow describes a VARIANT as a struct with an extension name, which `describe_sql` (crates/frontend/src/http/nested_types.rs) drops. So the parameter is bound as the text of a nested literal.

## Fix

A parameter that is described as a VARIANT stays JSON. So does [one that is only stored](http-default-literal-changes-the-value.md). This was a regression of the same change.

## Cost

None.
