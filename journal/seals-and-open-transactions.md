# Seals and open transactions

## Problem

DuckDB refuses a checkpoint while a `CREATE TABLE AS` is open, or while any transaction is older than
a committed upsert. A seal can then publish the WAL, but at 150,000 rows/s that grows by about 150 MB
in each seal, and every reader replays it. With only that mechanism, the WAL limit of 1 GiB would
cancel any statement after about 70 s.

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
