# Cached reads

## Problem

A cached 256 KiB read costs 26 µs from a local file and about 180 µs through FUSE, nearly all of it two cross-core wakeups. No
faster reply closes that gap. Only a read that never leaves the kernel does, but each snapshot is a new file, and a new inode starts
with an empty cache every 10 s.

## Options

All three are built, behind `--kernel-cache`.

| Mode | Cached read | After a seal | Memory |
| --- | --- | --- | --- |
| `off` (`direct_io`) | A request | The same | One copy |
| `per-snapshot` | Local speed | A request for every page | A copy for each open snapshot |
| `recycled` | Local speed | Unchanged pages stay, and new ones are stored before the publication | Two copies in the kernel |

A cached scan of 1 GB on 8 cores took 0.97 to 1.05 times a local file with `recycled`, and 1.15 to 1.26 times with `off`.
`recycled` is the default.

## Dashboards on small hosts

`python -m bench.reads.kernel_cache`; docs/benchmarks.md has the table. Recent-window p99 as a share of `off`'s, three runs:

| Cores | `recycled` | `per-snapshot` |
| --- | --- | --- |
| 1 | 1.55, 1.19, 1.13 | 1.48, 1.45, 1.28 |
| 2 | 0.71, 0.68, 0.85 | 0.86, 0.75, 1.04 |

The guess was that the kernel's cache would gain most on the smallest host. On one core it loses. A request there needs no
cross-core wakeup, so it is cheap, while `recycled` stores two seals' pages in the kernel after each seal, read or not, on the
readers' only core. That explanation was not profiled, and each mode kept the same cores in all runs. `recycled` stays the default,
because it wins from two cores on and on full scans at every size. Choosing `off` by itself on one core was not built.

## A hazard found by reading

Prefetch stored pages into the kernel's cache while readers had the file open. A store waits, uninterruptibly, for a read of the
same range. Had the mount been killed in that wait, it could neither have answered the read nor exited, and no successor could have
taken over. Stores now happen only while no file is open on the inode. The cost: pages that arrive after the first reader are
served by request, once.

With pages fetched during the checkpoint (peer-distribution.md), few arrive that late, so the restriction stays.

## Not tried

Caching the file's directory entry would save several requests in each connect. floor.md says why it is unsafe.
