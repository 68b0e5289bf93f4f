# `pagelayer certificate` writes an invalid certificate if `ca.pem` starts with another authority

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_certificate_is_issued_with_another_authoritys_name.py`

## Symptom

The documented change of authority puts both authorities in every `ca.pem`. If the new authority's directory has the old one first, `pagelayer certificate` exits with 0, and its certificate fails with
"certificate signature failure". With the other order, the test passes.

## Cause

`write_host_certificate` (`crates/cli/src/commands/init.rs:237`) takes the issuer from the first certificate of `ca.pem`, and does not compare it with `ca.key`.

## Fix

The issuer is the certificate of `ca.pem` that has the public key of `ca.key`. The command fails if there is none.

## Cost

None.
