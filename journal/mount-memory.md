# The mount's memory

## Problem

With `--memory-cache-size 1GiB` (1,074 MB, so a limit of 1,235 MB with 15%), mounts reached 1,234 to 1,491 MB in 90 s on one
machine, and 1,940 MB in 10 minutes on separate 8-core hosts. The cache's own accounting was right. Pages are allocated by
whichever thread receives them, glibc gives each thread an arena, and space that an eviction frees in one arena is of no use to
the others.

## Options

| Option | Outcome |
| --- | --- |
| One malloc arena | Kept. 1,077 to 1,101 MB with a full cache under the freight load, and 1,039 to 1,043 MB after a 915 MB scan |
| A slab of page buffers | Not built: exact, but block sizes vary, and it adds a copy |
| Another allocator | Not tried: it would change every role |

## Fragmentation

With one arena and a cache of 3 GB, hosts that scanned still reached 4.2 GB, against 3.07 GB on one that only prefetched. The
likely cause is that short-lived buffers split the space of evicted pages into ranges too small for a page. The mount now
returns free ranges to the kernel every 2 s (`malloc_trim`). A mount with a 3 GB cache then held 3,047 MB after 30 GB of
scans, on one machine. That run had no control without the change, and the separate hosts were not measured again.

On separate 4-core hosts it still reached 3.4 GB. So the buffer of an evicted page now goes straight to the next page, at the cost of
one copy, and never returns to the allocator. On one machine this gained nothing measurable: with a cache of 1 GiB and 53 GB of
scans, the peak was 1,115 MB before and 1,118 MB after. The fragmentation of the separate hosts did not reproduce there, so the
change's own gain is unknown.

## Memory outside the cache

The index cache (up to 128 MiB), the column maps and the connections were not counted. Every 2 s the mount now reads its resident
size, and cached pages give way to everything else above a small allowance, down to half of the budget. Counting each user by itself
would have missed the allocator's own waste. The index cache is also limited to a quarter of the budget. With a budget of 64 MB on a
database of 8.4 million pages, that limit took the mount from 226 to 100 MB after 30,000 random reads.

## New pages beside scans

Reads that the kernel answers never reach the mount, so to its eviction policy a prefetched page looked unread, and a scan evicted it
within seconds. The next seal then could not store it in the second inode, and readers asked for it. Prefetched pages now count as
read twice, which takes them to the main queue.

| Beside cold scans, 40 s, two phases each | Before | After |
| --- | --- | --- |
| Pages stored in the kernel | 2,518; 2,238 | 4,141; 4,231 |
| Misses, the scan's included | 4,816; 3,564 | 4,528; 3,021 |
| Refresh p50, ms (480 each) | 125; 118 | 113; 116 |

That is `python -m bench.reads.disturbances --duration 40 --readers 12 --archive-gigabytes 2 --phases cold_scan`, on 16 cores of a
shared VM, where a miss is cheap. The cost: the main queue now turns over at the rate of ingest, so an old page that only the kernel
serves leaves the mount's memory sooner, and a new inode gets it from the disk cache.

A default budget that grows with the host's memory was considered and not built. The misses came from the policy and from late
prefetch (peer-distribution.md), and with both fixed, 60 hosts with 1 GB met the target for the refresh p99.

## Huge pages

Page faults were 15% of the mount's CPU time in a cold scan, while the cache grows.

- Growing the heap by 1 GiB at start-up and advising all of it failed: FUSE's 16 MiB thread buffers then came from the heap,
  where they are zeroed, and a mount with 64 MiB cached held 344 MB.
- Growing it in steps of 12 MiB, and advising each step, gives 80 MB for the same case, 49 MB of it in huge pages. Kept.

Its gain in CPU time was within the noise of a busy machine: 850 ms before, 640 to 1,120 ms after, for a 152 MB scan.

## Disk cache admission

Writing every fetched page to the disk cache was 17% of the mount's CPU time. On separate machines a cold scan ran at 327 to
365 MB/s with the disk cache and 371 to 383 MB/s without. A scan larger than the cache only replaces its own pages, so a full
disk cache now admits a page on its second read. An empty one still takes everything. This change was not timed by itself.
