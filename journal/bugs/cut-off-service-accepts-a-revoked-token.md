# A cut-off query service accepts a revoked token without end

- Id: answers-32
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_cut_off_service_accepts_a_revoked_token.py`
- Known issue: A query service that cannot reach the metadata nodes, while its mount can, keeps accepting revoked tokens for snapshots named by id. After a revocation, stop any service that `status` reports as down.

## Symptom

The token still reads rows six lease durations after its revocation. The test drops packets in a network namespace. TCP links in the service's configuration did not cut it off, because it learns the nodes' addresses from the cluster.

## Cause

The service keeps its last list of tokens without an expiry.

## Fix

Not attempted yet. Refuse tokens once the list is older than `lease_duration`.

## Cost

Not measured.
