# A new cluster can refuse its own tokens as unknown for half a second

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that repeated the test suite on a loaded machine
- Test: `tests/regressions/test_new_cluster_refuses_its_own_tokens.py`

## Symptom

`pagelayer up` printed "warning: access denied: unknown token", skipped its first seal, and reported the cluster as ready. The `import` that followed failed with the same error, which no client retries. It was seen once in 3,418 tests, after the first leader had lost its term within 6 ms.

## Cause

The leader stores the bootstrap tokens in its housekeeping, every 500 ms, and serves views before that. A process took any view for the cluster's list of tokens, also an empty one.

## Fix

A view without tokens does not count as loaded, so requests get the retryable error of a process that is starting. The list is never empty later, because revoked tokens stay in it. The test delays the leader's write with a new crash point.

## Cost

None.
