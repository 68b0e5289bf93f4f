# Slices

## Problem

Each seal started a new engine, whose first query on a table loads that table's whole list of row groups: 3 s for 300,000 of them. A long-lived engine cannot attach whole snapshots either, because it would pay the same.
So the service writes a small DuckDB file over the snapshot's blocks; docs/internals/slices.md describes it.

All figures are from four cores of a machine with a load average of 60 to 150, so trust CPU times more than wall times.

## How the engine gets the bytes

DuckDB's C API has no file-system hook, so a slice must be a file.

| Option | CPU for each 256 KiB block, µs (reader and mount, median of 7) | Other properties |
| --- | --- | --- |
| **A file of the mount** | 71 (56 to 95) | Reads only the blocks that DuckDB asks for, under the snapshot's lease. Needs the new mount, and ends when that restarts |
| A memory file that the service fills from the mount | 270 (234 to 403) | Works with any mount. It must copy a whole index in advance, holds a second copy of each block, and still answers after the lease has ended |
| Replacing `pread` in the engine | Not built | No change to the mount, but it depends on how DuckDB reads, which is no public interface |

The lazily read indexes decided it, before the two were timed. The timing reads 200 cached blocks of a slice's file, or copies them from the snapshot's file and reads the copy.

The mount is read-only, so the new pages cannot be written to it. A path is too short for them, and a mount without peers has no port. They go in `ioctl` requests of 16 KiB on an open file of the snapshot.
That file also gives the slice its lease and its name: the kernel closes it if the service dies.

**At first the slice also ended with that file, which was wrong.** `DETACH` returns while a cancelled statement still reads, and any failed read ended an engine. In a cold start of the target load, scan workers died 15 times on 7 hosts.
Now the slice's own open files keep it, and a failed read in a worker fails only its statement.

A mount of 0.3.1 fails the first request, and the service then tries no more for that snapshot. With such a mount, lookups, a row list and an incremental sum were answered rightly by the snapshot's engine.

## What is copied

- **Column metadata is copied, not pointed at.** DuckDB then reads one new block instead of each old one, and the service learns the slice's data blocks, along which the mount reads ahead.
- **Only the needed columns.** A table with a `GEOMETRY` column, which the parser refuses, can then still have slices.
- **The table's statistics are copied unchanged.** They hold for any subset, and row groups keep their own tight ones. Narrowing them would need code for each type.
- **`Reader::record_bytes` cannot copy:** it omits a byte of the statistics on purpose. `Reader::copy_bytes` reads the range again.
- **Indexes of `CREATE INDEX` are not kept.** They are catalog entries with expressions and column numbers of their own.

Writing, sending and attaching a slice of one row group of a table of 300,000 takes 2.1 to 2.3 ms, and a whole lookup through the service 3.3 to 6.2 ms.

## Checks

crates/engine/tests/format compares random selections with their source after each checkpoint of the random histories, in all six storage versions. Every block that a slice does not list is zeroed, which also checks that list.
No difference appeared. The differential finds the planted faults `slice-serves-another-snapshot` and `slice-omits-deletions` within 140 queries.
