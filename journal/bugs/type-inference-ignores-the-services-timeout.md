# A service's `--statement-timeout` does not limit a whole type inference

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_type_inference_ignores_the_services_timeout.py`

## Symptom

With `--statement-timeout=500ms`, the description of 300 columns of `$1 + $1` was not cancelled. The test took 12.6 s on a busy machine.

## Cause

The port knows only the timeouts of the session and the token. The service's own limits each of up to 256 descriptions. This remains after [an earlier fix](type-inference-ignores-the-timeout.md).

## Fix

The port asks the backend for its timeout, and limits each whole inference to the smallest of the three (crates/frontend/src/postgres/binding/mod.rs).

## Cost

One timer for each inference. Not measured.
