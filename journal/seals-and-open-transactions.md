# Seals and open transactions

## Problem

DuckDB refuses a checkpoint while a `CREATE TABLE AS` is open, or while any transaction is older than
a committed upsert. A seal can then publish the WAL, but at 150,000 rows/s that grows by about 150 MB
in each seal, and every reader replays it. With only that mechanism, the WAL limit of 1 GiB would
cancel any statement after about 70 s.

## Who pays for the WAL

0.1.0 published the WAL: one open transaction took a refresh from 0.08 to 2.2 s. The candidates, in embedded DuckDB with 8 threads,
on 120 Zipf tables at 150,000 rows/s, one run each:

| Work of a second engine for one snapshot | Replay / insert / checkpoint, s | New blocks, MB |
| --- | --- | --- |
| Appends in the main WAL, after 30 s (453 MB) | 1.7 / 0 / 2.2 | 154 |
| The same after 120 s (1.8 GB) | 11.0 / 0 / 6.1 | 517 |
| Only full row groups enter the main engine; the rest after 300 s | - / 4.2 / 6.5 | 337 |
| **The same, written as row groups of 32,768 rows** | - / 1.3 / 0.5 | 394 |
| 5,000 uniformly upserted rows/s, after 60 and 300 s (37 and 186 MB) | 2.9 and 17.2 / 0 / 0.1 | 4 and 9 |

Running the long transaction in the second engine was not built. Its tables would return by a copy (7.4 s for 20 million keyed rows), with every
definition reproduced, and all that cannot move would still need the fork.

A fork that lives on and replays only the new part of the WAL would have a constant cost. It was rejected on paper: the WAL names row ids and blocks of the main
engine's file, and the fork's checkpoints renumber the first and reuse the second. So the cost grows, and `--fork-timeout` bounds it.

The wrong guess was that appends dominate. Upserts replay at 11 microseconds a row, on one core. Once a fork takes longer than P3 allows, statements
are held for the excess at its start, and the cut is taken then.

The first version applied the backlog before it found the checkpoint refused, so every later fork replayed those rows too. With that and a timeout of 20 s,
an open `UPDATE` was cancelled after 263 s on a busy 32-core machine. A seal beside a long transaction now tries the checkpoint first.

The volume's model test found that a seal must not be captured while that of a fork is uncommitted: its image would fall through to the fork's pages.

## Options at the WAL limit

| Option | Cost |
| --- | --- |
| Cancel the blocking transaction (default) | That transaction fails |
| Suspend seals (`--suspend-seals-at-wal-limit`) | Readers get no new snapshot until it ends. For maintenance windows |
| `FORCE CHECKPOINT` | Not built: it spins a core and blocks every new transaction |

## Long queries in a second engine

The query of a `CREATE TABLE AS` or `INSERT ... SELECT` can run on a snapshot instead. Three choices:

**When to move it.** Moving every such statement adds a seal, the publication delay and a process
start to each short one. A timer needs a seal of its own for each slow statement, and seals stall the
statement path. So the seal that would be blocked cancels the statement, and the query runs again on
that seal's snapshot. No seal is added, and at most one seal interval of work is lost.

**How the second engine reads.** A child `pagelayer mount` would need its own cache and credentials.
The gateway's FUSE volume shows the pinned snapshot as one more read-only file instead.

**How the result returns.** Through Arrow, ENUM, VARIANT and collated columns would need their types
restored. The second engine writes a DuckDB file, the main engine attaches it, and the statement runs
again with `SELECT * FROM` that file in the place of its query. Conflict clauses and `RETURNING`
therefore meet the table as it is at the commit.

## The commit of a large result

Copying the result in one transaction has the problem of the long query again, as has the commit of a
spooled load. [Staged loads](staged-loads.md) removes it for most tables.
