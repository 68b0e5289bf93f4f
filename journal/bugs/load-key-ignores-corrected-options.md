# A key that is reused with a corrected option reports success and keeps the old values

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_key_ignores_corrected_options.py`

## Symptom

A regression. After `--mode replace --idempotency-key k --date-order mdy`, the same command with `dmy` exits with 0, and the table keeps January 2 for `01/02/2027`. 0.3.0 answered that the key was used for a different request.

## Cause

`hash_uploads` (crates/gateway/src/http/load.rs:230) omits the options on purpose, and a match of that hash skips the parsing.

## Fix

The hash covers the format, the options and the charset. With other options, a file is parsed and is a duplicate only if its values are equal.

## Cost

Not measured.
