# A load garbles text

- Id: clients-29
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested file loads
- Test: `tests/regressions/test_load_garbles_text.py`

## Symptom

With `charset=ISO-8859-1` on a form, its UTF-8 files were decoded as Latin-1. Bytes that an encoding cannot decode were stored as U+FFFD.

## Cause

The form's charset was applied to its parts and overrode a byte-order mark, and the decoder replaced malformed sequences.

## Fix

Each part has its own charset, a byte-order mark overrides any label, and a malformed sequence is an error.

## Cost

Not measured.
