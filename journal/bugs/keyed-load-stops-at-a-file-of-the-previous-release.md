# A keyed load stops at a file that 0.3.0 loaded and the new rules refuse

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the fixes of the clients and file loads
- Test: `tests/regressions/test_keyed_load_stops_at_a_file_of_the_previous_release.py`
- Known issue: After an upgrade from 0.3.0, a repeated `load --idempotency-key` stops at a file that the key has already loaded, if the new rules refuse that file. Leave the file out of the command, or add the option that the error names.

## Symptom

A regression: after the upgrade, `load 'dir/*.csv' --idempotency-key job` fails at a file that its key has already loaded, and the later files do not load. Nothing is stored twice. The first case, `12.345` for a DOUBLE column, loads again; a value such as `10:00:00 IST` still fails.

## Cause

A key of 0.3.0 has only the fingerprint of the rows, and no hash of the file, so the gateway must parse the file to recognize it.

## Fix

None. Skipping the file by its key alone would hide a file that has changed since, and parsing it by the old rules would need the old loader.
Going on with the later files and failing at the end was considered too. The gateway's refusal does not tell such a file from one that was never loaded, so that needs a new field in the reply, and was not attempted.
It occurs only while the keys of 0.3.0 are retained, which is for an hour after the upgrade by default.

## Cost

None.
