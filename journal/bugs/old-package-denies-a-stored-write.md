# The Python package of 0.2.0 reports a stored write as failed

- Id: clients-22
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_old_package_denies_a_stored_write.py`
- Known issue: If the Python package of 0.2.0 retries a stored write that returns rows, it raises ADBC's NOT_FOUND, which its manual defines as no effect. Upgrade the package.

## Symptom

The standby that forwards an `UPDATE ... RETURNING` dies after the commit. The retry raises an ADBC error, although the write is stored. The test imports tests/data/python-package-0.2.0.zip, which is `git archive 612ded7:clients/python/src`.

## Cause

The retry is a duplicate, and the fetch of its rows fails.

## Fix

No fix is possible on the gateway without a wrong answer to other clients. The package of 0.2.0 sends only `idempotency-key`, exactly as a stock ADBC client with a key does, so the gateway cannot tell them apart. Two replies were considered, from that package's source:

- No rows and no error, as in 0.2.0. A stock client would take the write for one that returned no rows.
- `FailedPrecondition`, which that package raises as a `SessionLostError` with an unknown outcome. To every other client, that code means that the request had no effect.

Both break the documented `result_lost`. The package of 0.3.0 and later raises `ResultLostError`.

## Cost

Not measured.
