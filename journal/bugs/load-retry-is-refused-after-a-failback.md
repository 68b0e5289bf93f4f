# During an upgrade, a gateway of 0.3.0 refuses the retry of a write that a newer one has stored

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools; for writes outside `main`, a model that tested the fixes of writes
- Test: `tests/regressions/test_load_retry_is_refused_after_a_failback.py`

## Symptom

With only the standby upgraded, it took over and committed a keyed `POST /v1/load`. The gateway of 0.3.0 took over again, and answered the retry with `key_reused`, not applied, and "use a new key". A job that obeys stores the rows twice.
The same happened to a keyed write after `USE`, and to any keyed transaction on a schema other than `main`.
The test suite has no build of 0.3.0, so the test compares stored fingerprints. Both finders' scripts were run again with that release.

## Cause

Earlier fixes put a hash of [the file](load-key-repeats-or-refuses-a-file.md) and of [the schemas](key-fingerprint-ignores-the-schema.md) into the stored fingerprint, and 0.3.0 compares all 64 bits.

## Fix

A key stores the fingerprint of 0.3.0. The bits that the file and the schemas invert are its *extension* (`crates/gateway/src/volume/sequencer_record/key_extension.rs`).
In the key table and in a commit's log record, that is a second key record. An append's log record holds only one, so there it is in the metadata of the Arrow schema. 0.3.0 ignores both.

| Rejected option | Why |
| --- | --- |
| Bytes after an append's Arrow stream | 0.3.0 fails to decode them |
| The padding of an append's header | It can be empty |
| The statement path for such writes | Keyed loads would leave the append path |
| The fingerprint of 0.1.0, which 0.3.0 accepts | It covers neither values nor files, so a key that is reused for another file would drop that file silently |

## Cost

Each key takes 8 more bytes of memory, and one with an extension has a second row in the key table. Recovery decodes the schema of each keyed append. Speed was not measured.
If 0.3.0 seals an append of a newer gateway, the key loses its extension, and is then like [one that 0.3.0 has committed](key-of-an-earlier-release-is-refused.md).
