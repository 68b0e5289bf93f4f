# Mounts send their token to any reader's address

- Id: answers-31
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_mount_sends_its_token_to_any_reader.py`

## Symptom

A reader starts mounts on loopback, kills them, and listens on their addresses while their leases last. It receives the other mounts' token. Beyond loopback it needs a query host's certificate.

## Cause

crates/mount/src/pages/distribution.rs takes the peer addresses of all leases, and the greeting carries the token.

## Fix

The leader lists as peers only the leases that the caller's own token has renewed, so the greeting reveals nothing new. It keeps that in memory.
A credential derived from the token was rejected: every unlimited reader knows all token hashes, so it would outlive a revocation too. A process with a query host's certificate that takes the address of a dead mount with the same token is still greeted.

## Cost

Mounts with different tokens no longer share pages. After a change of leader, a mount is no peer until it renews its lease. Neither was measured.
