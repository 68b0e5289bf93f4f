# Read-ahead

## Problem

DuckDB reads one 256 KiB block at a time in each thread. With 3 ms added to each storage request, a cold scan used 20 to 40% of
the host's link (`python -m bench.reads.scans --variant=--read-ahead-size=0`). A narrow scan reads a few blocks of each row
group, at irregular distances, because parallel writers interleave their blocks.

## Options

| Option | Outcome |
| --- | --- |
| Fetch every following block | Not built. A four-column scan reads 30% of the blocks and a one-column scan 9%, so this moves 3 to 11 times the bytes over the scarce resource |
| Learn a stride | Not built. One column's blocks in a real file were 15-17, 105, 18-20, 106, ... 90-92, 186: there is no stride |
| Map blocks to columns from DuckDB's metadata | Kept. It fetches 0 to 10% more than DuckDB reads in a full scan |

The metadata format does not describe itself, and depends on types and versions. The parser therefore matches three record
shapes by field number instead of decoding everything. A test compares its result with `pragma_storage_info` for files from
DuckDB 1.4, 1.5 and 2.0. It only guides prefetch, so a wrong map cannot change a byte.

## Gain of read-ahead by itself

A 505 MB file, TLS, 16 cores of a shared 32-core AMD EPYC VM, one run. Cold scan in ms, and share of the link:

| Host | Query | Without | With |
| --- | --- | --- | --- |
| 1 core, 110 MB/s | All columns | 13,786 (30%) | 5,448 (76%) |
| | Four columns | 4,477 (30%) | 1,775 (78%) |
| | One column | 1,251 (32%) | 611 (71%) |
| 2 cores, 250 MB/s | All columns | 7,756 (24%) | 3,535 (52%) |
| | Four columns | 2,474 (23%) | 1,006 (60%) |
| 8 cores, 550 MB/s | All columns | 2,089 (40%) | 1,119 (74%) |
| | Four columns | 860 (30%) | 529 (51%) |

On separate 8-core machines a cold scan went from 182-228 MB/s to 327-365 MB/s.

The remaining limit on small hosts is CPU: the mount spent 5 ms for each MB, and DuckDB another 4.5 ms on all columns. The
profile is flat: context switches 19%, disk cache writes 17%, page faults 15%, FUSE replies 10%, BLAKE3 4%, AES 2%.
journal/mount-memory.md covers the second and third.

## What failed

- **One scan position for each table.** DuckDB 2.0 packs small chunks of distant row groups into one block. Reading such a block
  moved the position far ahead, and 17 of 49 blocks were predicted. Each column now has its own position.
- **A distance of twice the scan's length so far.** Scans of 8 row groups out of a large table fetched 35% more than they read.
  The distance is now a third of the length. That change has a unit test but no timing of its own.
- **Turning off the kernel's read-ahead.** The guess, from the kernel's source as remembered, was that it runs into the next block
  and doubles the traffic of narrow scans. A FUSE congestion threshold of 0 with a window of 252 KiB suppresses it. But the kernel
  then also drops some reads that are not speculative, and repeats them 4 KiB at a time: 2,380 block reads became 123,013
  requests, and that query was 4 to 20 times slower. The guess had never been measured. When it was, it was wrong (Linux 7.3):

  | Window, congestion threshold | Pages fetched, four columns / one | FUSE requests |
  | --- | --- | --- |
  | 252 KiB, 0 | 249 / 68 | 485 / 154 |
  | 256 KiB, default | 251 / 70 | 269 / 71 |
  | Defaults | 248 / 68 | 247 / 69 |

  The tuning is removed; commit 31ee754 has it. The table of gains above was measured with it.
