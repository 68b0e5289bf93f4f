# A fair floor, and the rest of the gap to it

## Problem

Long-lived readers' median refresh was 1.20 to 1.33 times the floor, against 1.06 with new connections. Figures here are from 16
cores of a shared 32-core AMD EPYC VM, one run each, unless they say otherwise.

## What the gap was

| Step | Recent refresh p50 / floor |
| --- | --- |
| The floor is a full copy, made as often as a tenth of a core allows | 1.20, 1.20, 1.33 |
| The floor follows every snapshot | 1.15 |
| The same, on 32 cores and for 115 s instead of 70 | 1.13, 1.10, 1.07 |
| The same runs, after their first 70 s | 1.05, 1.04, 1.01 |

1. **The floor skipped snapshots.** A refresh that attaches takes 40 ms and one that does not 24 ms, on the local file too. The
   copy now receives only changed blocks, in two alternating files, and follows each snapshot. First refreshes after a seal are
   compared with the floor's own first refreshes.
2. **The working set was not cached.** The initial data is older than any prefetch, and each of the two inodes must be given each
   old page once. In a run of 70 s nearly every 60-second window includes that data. The report now also gives the refreshes after
   the first 70 s. The whole run stays in the report, because a host that has just started does pay this.
3. **Requests for names.** These remain; see below.

No change to the product was needed. The first guess, that cached reads are slower through FUSE's page cache, was wrong: a block
takes 71 µs there and 74 µs from tmpfs.

## Profile and roofline of what remains

One reader on one snapshot, the mount and the copy in turn, median of 150 in ms:

| | Mount | Local copy |
| --- | --- | --- |
| `Reader.refresh()` on an unchanged snapshot | 0.52 | 0.26 |
| `Reader.refresh()` that attaches | 17.85 | 15.57 |
| The queries after it | 19.87 | 19.56 |

`python -m bench.reads.same_snapshot` does the same with 1,000 refreshes and no ingest. Mount against copy, p50 / p99: 18.1 / 37.7
against 18.5 / 37.3 for a long-lived reader, and 104 / 215 against 100 / 216 with new connections.

An attach makes 10 synchronous FUSE requests: one readlink of `latest`, six lookups of the file, and three opens. Each costs two
wakeups, about 0.23 ms, which is the 2.3 ms above: 6.5% of a first refresh on an idle host. Under load it was 3.5 to 4.6 ms in two
runs and 12.7 ms in one. The least that the mount must see is the readlink and DuckDB's two opens, 0.7 ms.

| Option | Outcome |
| --- | --- |
| Let the kernel cache the file's directory entry for 100 ms | Not built. It saves five lookups, 1.2 ms. But the kernel starts the timeout when the caller wakes, so a starved caller could keep an old snapshot's name on a recycled inode: a wrong answer that depends on timing |
| A scheduler slice of 0.1 ms for the mount's threads, so that they preempt readers | No gain. 16 readers that attach at once on 4 cores, p50 of 464: 232 ms by default, 271 with the slice, 244 with nice -10 too, and 232 on the floor |
| Copy the pages that one inode has read into the other | Not built. It saves one request for each old page, once, and would copy what scans read too |

## Synchronized readers

The first run with `--synchronize` gave 1.63 times the floor, for three seals of a cold mount. The snapshot checks and the floor's
copy also started at each publication, so they competed with the mount's refreshes and never with the floor's. They now start a
second later, and the floor's refreshes 4 s later, before the next seal's work. The two causes were not timed separately.

## The floor as a control

A virtual machine's speed can change severalfold within minutes. One run of `bench.reads.disturbances` showed a p99 of 502 ms without
any fault, and another doubled its p99 in a phase with a slowed node, in which the mount served 5 reads. `--floor` pairs every
refresh with one on the local copy, so that such drift shows on both sides.
With it, one run gave a p99 of 1.12 times the floor undisturbed, 0.97 with a paused node and 1.00 with a slowed one. Two earlier runs
on overloaded cores fell seconds behind in every phase (p99 1.6 to 7.0 s, 1.4 to 4.8 times the floor). The floor is no control there,
because its clock starts only once the mount's refresh has ended, so it does not show the backlog.
