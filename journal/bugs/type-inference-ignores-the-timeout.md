# A type inference on the PostgreSQL port ran for up to 256 statement timeouts

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: the request fuzzer, once a model had added the port's rewriters to it
- Test: `tests/regressions/test_type_inference_ignores_the_timeout.py`

## Symptom

With `statement_timeout = '2s'`, the description of a long statement with untyped parameters got no reply within 60 s. With 1,500 columns of `$1 + $1` and a timeout of 1 s, it took 24.5 s, and kept an engine busy.

## Cause

An inference asks the backend for up to 256 descriptions. The backend applies the timeout to each call, and no call reached it.

## Fix

The timeout of the session or of its token limits each whole inference, and the statement above fails after 1.0 s. A statement can need a few inferences before its execution, each with the full timeout.
The service's own `--statement-timeout` needed [a later fix](type-inference-ignores-the-services-timeout.md).

## Cost

One timer for each inference in a session with a timeout. Not measured.
