# The key `0` is ignored, and a key that is not ASCII never loads

- Id: clients-20
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_idempotency_key_is_ignored_or_unsendable.py`

## Symptom

`idempotency_key=0` stored a repeated batch twice. With `"Zürich.csv"`, each call retried for 120 s and raised `OutcomeUnknownError`.

## Cause

Any false key was replaced by a random one. gRPC refuses to send a header that is not printable ASCII, with a code that also means a lost reply.

## Fix

Only `None` gives a random key, and the empty key is refused. A key that a header cannot hold, or that exceeds 1,024 bytes, is sent as its SHA-256 hash. Other keys are unchanged, so they match those of 0.3.0.

## Cost

None measured. The format is unchanged.
