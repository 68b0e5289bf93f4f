# Repeated and misdirected writes

## Problem

Release 0.3.1 had three ways to store a write twice or in the wrong database. Each entry had concluded that no fix exists, because two histories send the same bytes and need different answers.
That is true, but a refusal is safe in both histories. So the question is how few correct programs a refusal must stop. None of the rejected options was built, and nothing was timed.

## [A rerun after the key's retention](bugs/rerun-after-the-key-retention-writes-twice.md)

The gateway keeps the hashes of the newest million expired keys, and refuses them. Their rows stay in the key table, so they survive a failover, a restore and a backup.
The Python package's random keys would evict the others within hours, so they are left out. After a failover only a key's hash is known, so the lowest bit of its clock value marks it.

| Option | Why not |
| --- | --- |
| A longer retention | At 7 days, 17 keys a second reach `--max-idempotency-keys`, which stops all keyed writes |
| Answering an expired key as a duplicate | A daily job with a constant key and constant SQL would lose its writes without an error |
| Refusing only an equal request | A rerun whose rows have a load time would be stored twice |
| Marking a key in its hash or its fingerprint | A gateway of 0.3.1 that serves again would not recognize a retry |

## [A reused address](bugs/stock-client-follows-a-reused-address.md)

A request that names no database means the configuration's. Clients of that database are unchanged, and those of any other name theirs, so an address may pass in either direction.
A gateway with its own configuration file declares its database to be the default, and is not protected.

| Option | Why not |
| --- | --- |
| Recording the database in the gateway's data directory | The manual gives a clone's gateway a directory of its own |
| Recording each address in the metadata | It needs new Raft state, and misses a DNS name or a load balancer that moves |

## [A proxy's retry](bugs/proxy-repeats-http-write.md)

The manual of 0.3.1 required a key behind an HTTP proxy. The gateway now enforces that where a header shows the proxy.
A proxy that hides itself and repeats POST requests, both against RFC 9110, sends the bytes of a direct client. That case stays open.

| Option | Why not |
| --- | --- |
| Requiring a key for every HTTP write | It stops every direct `curl`, which is safe |
| Refusing writes without a key for some seconds after a failover | It misses a standby's death, and a proxy that repeats after its own timeout |
| Storing a hash of each write without a key | Each such write would use up a key, and equal writes, such as a counter's, would be refused |
