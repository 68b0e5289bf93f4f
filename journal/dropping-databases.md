# Dropping a database

## Problem

A clone could be created and never removed: it held its pages for good, and counted against the limit of 1,000 databases. A command on a
clone without a gateway retried for 60 s (`sql`) to 30 minutes (`restore`) before it named the cause.

## Leases

| Option | Result |
| --- | --- |
| Refuse the drop while leases exist | A mount keeps its lease after the last reader has left, so nearly every drop would be refused |
| Let leases renew, as an unlinked file stays open | One forgotten reader holds the space, and each kind of holder must learn to give up its floor |
| Revoke the leases, and free the snapshots when the last has expired | Chosen. It is the rule of `lease revoke`, so no holder changes, and the space returns within `lease_duration` |

## The name

| Option | Result |
| --- | --- |
| Never use a name again | Simple, but a nightly `staging` clone is the main reason to drop |
| Use it again with the source's ids | `staging/snapshots/7` names two contents. DuckDB caches instances by path, and HTTP readers keep ids |
| Use it again above the dropped ids | Chosen. The inherited layers have a ceiling, so a higher id sees the same pages |

The dropped database stays in the Raft state as a tombstone of about 100 bytes, and "dropped" means absent from the cluster view. The stored
format is therefore that of 0.1.0, with one more command. Tombstones are never removed.

A gateway creates its configuration's database at its start, and systemd restarts it within 200 ms, so a drop would have brought back an empty database.
`CreateDatabase` refuses a dropped name for that reason. That in turn would stop `pagelayer up` for good after a drop of the default database, with its
clones inside, so the metadata service refuses that drop.

The kernel cached a database's directory for a year. It now does so for 1 s, and the command returns only after that time and after the promises on `latest`.

## Fencing

The Raft entry stops seals, but an append needs only the log, whose segments the storage nodes trim at their next poll. The first design relied on that
poll, which leaves 0.5 s, or a whole partition, in which a write is acknowledged after the drop. The command now fences the open segment itself.

## A missing gateway

`GetActiveGateway` is empty during each failover too, and a new leader knows no standby, so neither tells that a database has no gateway. The leader now times the
silence of each database's gateways, from its own election on. A command fails if that exceeds 10 s and began before the command. It waits 2 s in any
case, for a gateway that a script has just started.
