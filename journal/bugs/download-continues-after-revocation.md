# A revoked token goes on downloading the database

- Id: answers-13
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the access rules, and one that tested the mounts
- Test: `tests/regressions/test_download_continues_after_revocation.py`

## Symptom

Ten seconds after its revocation, a token's `GET /v1/files/...` still delivered the whole file, and its snapshots stayed pinned.

## Cause

The token was checked only when the response began. Each page checked only the lease, which is the gateway's.

## Fix

The sweeper ends the lease of a revoked token, which fails its responses and frees its pins, also those of a paused download. A response in progress now keeps its entry in the pin table, so that the sweeper finds its lease however long it runs.

## Cost

None.
