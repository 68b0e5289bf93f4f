# A cut-off query service accepts a revoked token without end

- Id: answers-32
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_cut_off_service_accepts_a_revoked_token.py`

## Symptom

The token still reads rows six lease durations after its revocation. The test drops packets in a network namespace. TCP links in the service's configuration did not cut it off, because it learns the nodes' addresses from the cluster.

## Cause

The service keeps its last list of tokens without an expiry.

## Fix

The service confirms its view with the leader four times in each `lease_duration` (crates/query/src/token_expiry.rs). Once that has failed for a whole `lease_duration`, each statement waits 5 s for it, and then fails as unavailable.
It gets the duration from the new method `get_lease_duration`. With a leader of 0.3.0 it assumes the default.

## Cost

Two small metadata reads for each service every 15 s, and one new method. Not measured.
