# Mounts send their token to any reader's address

- Id: answers-31
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_mount_sends_its_token_to_any_reader.py`
- Known issue: A mount sends its token to the peer address of any other reader's mount, so that reader can learn a token that outlives its own revocation. Give mounts only reader tokens, and use `--no-peers` if readers are not trusted.

## Symptom

A reader starts mounts on loopback, kills them, and listens on their addresses while their leases last. It receives the other mounts' token. Beyond loopback it needs a query host's certificate.

## Cause

crates/mount/src/pages/distribution.rs takes the peer addresses of all leases, and the greeting carries the token.

## Fix

Not attempted yet. Authenticate to peers with a derived credential that is valid only for pages.

## Cost

Not measured.
