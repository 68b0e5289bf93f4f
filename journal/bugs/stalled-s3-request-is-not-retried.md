# A stalled S3 request is never retried

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the backups
- Test: `tests/regressions/test_stalled_s3_request_is_not_retried.py`

## Symptom

A mock read the first PUT of `backup create` and never answered. The command exited with 1 after 600 s. `AWS_TIMEOUT=5s` changed nothing.

## Cause

The request timeout was 600 s, and overrode `AWS_TIMEOUT`. The library starts no retry later than 180 s after the first attempt, so a timeout was always final.

## Fix

The time for retries now includes two timeouts, and `AWS_TIMEOUT` applies. The test sets it to 3 s, so it does not cover the first change. For that, the same backup was run once with the default, and succeeded after 600 s.

## Cost

A store that never answers fails a command after 30 minutes instead of 10.
