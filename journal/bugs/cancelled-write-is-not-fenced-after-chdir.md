# After a `chdir`, a `Writer` cannot fence its cancelled write

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that read the Python package
- Test: `tests/regressions/test_cancelled_write_is_not_fenced_after_chdir.py`

## Symptom

With a relative `ca_file`, the second writer that fences an interrupted write fails with `FileNotFoundError` after a `chdir`, so the write could commit later. The test shows that failure; a late commit was not provoked.

## Cause

That writer read `ca_file` again.

## Fix

It gets the certificates that the first writer has read.

## Cost

None.
