# `latest` over HTTP

**Problem.** A mount pins a snapshot for each open file. HTTP has no open and no close, and `latest` changes between two
range requests.

**What DuckDB sends.** Logged from httpfs 2.0.0 with a test server: `HEAD` of the file, ranges with `If-Match` set to that
reply's entity tag, and then a separate `HEAD` of `.wal`, which says nothing about the first.

| Option | Result |
| --- | --- |
| Redirect `latest` to `snapshots/<id>` | httpfs follows the redirect again for every range. With different tags it would fail at the next seal; with equal ones it would mix snapshots |
| Remember the snapshot for each connection | httpfs used four connections for one small query, and pools them across attachments |
| Only serve `snapshots/<id>`, and let clients read the id first | Always right, and kept. But the obvious `ATTACH '.../latest/...'` would not work |
| Serve the snapshot that `If-Match` names | Kept: an attachment stays on its snapshot across seals, on either gateway, without server state |

The first version of the last option would have been wrong for a snapshot with a WAL. The WAL's `HEAD` can arrive after a
seal, and then pairs one snapshot's file with another's WAL, or with none: silently missing rows. So a path that can change
never shows a WAL, and refuses a snapshot that has one with 409. A range without `If-Match` gets 428 there.

**Where it runs.** A role of its own would keep the traffic off the gateways, but is one more thing to deploy for the
occasional laptop. A standby has an idle link, so both gateways serve these reads without forwarding.

**Pins.** One lease for each token, and a pin that ends after an hour without reads. Pinning again after that is safe,
because a snapshot that still exists has the same bytes.

**Found by the TLS test.** `SET ca_cert_file` is not enough: the file opened, and the WAL probe failed to verify the
certificate, since it does not see the session's settings. The documents say `SET GLOBAL`.
