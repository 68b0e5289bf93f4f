# A key that is reused with a corrected option reports success and keeps the old values

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of file loads
- Test: `tests/regressions/test_load_key_ignores_corrected_options.py`
- Known issue: `load` with a used key and another `--date-order` or `--decimal` says `already loaded` and keeps the misread values. Use a new key for the correction.

## Symptom

A regression. After `--mode replace --idempotency-key k --date-order mdy`, the same command with `dmy` exits with 0, and the table keeps January 2 for `01/02/2027`. 0.3.0 answered that the key was used for a different request.

## Cause

`hash_uploads` (crates/gateway/src/http/load.rs:230) omits the options on purpose, and a match of that hash skips the parsing.

## Fix

Not attempted yet. Hash the options too. A command that adds an option for a later file then matches by the values, as on 0.3.0.

## Cost

Not measured.
