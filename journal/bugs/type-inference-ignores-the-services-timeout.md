# A service's `--statement-timeout` does not limit a whole type inference

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_type_inference_ignores_the_services_timeout.py`
- Known issue: On the PostgreSQL port, a long statement with many untyped parameters can be described for many times the service's `--statement-timeout`. Set a timeout for the session or the token.

## Symptom

With `--statement-timeout=500ms`, the description of 300 columns of `$1 + $1` was not cancelled. The test took 12.6 s on a busy machine.

## Cause

The port knows only the timeouts of the session and the token. The service's own limits each of up to 256 descriptions. This remains after [an earlier fix](type-inference-ignores-the-timeout.md).

## Fix

Not attempted.

## Cost

None.
