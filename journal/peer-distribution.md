# Distributing new pages

## Problem

After a seal every host wants the same new pages, about 80 MB at 150,000 rows/s. If each asks storage, 300 hosts need 23 GB for
each seal, from nodes that send 110 to 250 MB/s.

## Strategies

`python -m bench.reads.herd`, with all mounts on one 32-core AMD EPYC VM. These are the first version's figures;
measurements-0.1.0.md has the current table.

| Strategy | Outcome at 300 mounts |
| --- | --- |
| No prefetch | 15 reads for each new page, because one dashboard reads little of a seal. It grows with hosts and with the variety of their queries, and each miss is on a reader's path |
| Prefetch from storage | 267 reads for each new page |
| Prefetch from peers | 7.3. Kept |

Peers would ideally give 3, the number of roots. The rest is index chunks, which every mount reads from storage, and hedges and
timeouts: 300 mounts on one machine move 24 GB for each seal over loopback, which took 3.3 s with every core busy, so readers
overtook the prefetch. For the same reason no prefetch had the lowest refresh p99 on this machine (175 ms against 1,607 ms).
That does not carry over to hosts with their own cores, but it shows the cost: a host receives and sends every new page,
whether or not its readers need it. `--prefetch-size 0` is the setting for hosts that read little of what is written.

## The shape of the trees

| Option | Outcome |
| --- | --- |
| A tree for each page, by rendezvous hashing, fan-out 8 | The first version. Perfectly balanced, but every mount talks to every other: 900,000 TLS connections at 950 hosts, most of them idle, and a sort of all mounts for each page |
| 16 trees with independent hashes | Not built: a mount is an inner node in a binomial number of them, so some would send twice what they receive |
| 16 trees that are rotations of one hash ring, fan-out 4 | Kept. About 32 connections for each mount, and none sends more than 1.5 times what it receives (unit test, 300 mounts) |

## Timeouts

The first version let every relay ask storage after 1 s. One paused peer then sent its whole subtree to storage at once. The
timeout is now 1 s for each hop between a mount and storage, so the failed peer's child acts first and feeds the rest.

Every mount listed all leases every 3 s, which is quadratic. The interval now grows by 20 ms for each peer.

## Order

Every reader needs the headers and the metadata blocks, so they are fetched first. The list comes from DuckDB's free list.
Not timed by itself.

## Pages ahead of the seal

On 4-core hosts a prefetch took 1.5 to 1.9 s. The link alone needs 0.46 s for 115 MB at 250 MB/s, and 1.05 s on a one-core host, so
no order of the pages fits a delay of 0.5 s. But DuckDB's checkpoint writes those pages over 1.5 to 5 s, and the gateway uploads
each at once. It now announces them, and the mounts fetch them meanwhile.

| Option | Outcome |
| --- | --- |
| Only the columns that a host reads | Not built. Reads that hit the kernel's cache never reach the mount, small tables keep several columns in one block, and a relay needs its children's pages anyway |
| Announcements through the metadata leader | Not built: 950 mounts with 40 batches a second each |
| Announcements down the first stripe's tree, by long poll | Kept. Three mounts poll the gateway. 1 to 3% of the fetched pages were in no snapshot (6% in the first run) |
| Relaying the compressed form | Not built. It would save 27% of the bytes, and cost a second copy in memory or a compression on each hop |

Mean time from staging to ready, with `--link-rate 250 --memory-cache-size 768MiB --kernel-cache recycled`, on 16 cores of a shared
32-core AMD EPYC VM:

| Change | Mounts | Before, s | After, s |
| --- | --- | --- | --- |
| Pages ahead of the seal, alternated | 10 | 1.00, 1.07, 1.13 | 0.59, 0.45, 0.38 |
| The previous seal's pages copied into the kernel 16 at a time, not one | 6 | 0.47 | 0.23 |

The first pair of runs gave 1.14 and 0.24 s, which hid the second problem. A histogram of the steps showed it: the new pages were
in the kernel after 0.14 s, and the serial copy took 1.2 ms for each page on a busy machine. What remains is 0.03 s for the layer and
the inode, and 0.19 s to store 870 pages in the kernel.

## Storage reads that grew with the number of mounts

955 hosts made 19 storage reads for each new page, and 59 hosts 4.1. Index chunks, old pages and hedges all bypassed the trees. The
code read each chunk of a new layer twice on every host, once for the prefetch and once for lookups. For three chunks that would be
9 reads for each new page at 955 hosts; that run had no counter to confirm it.

| Option for old pages and chunks | Outcome |
| --- | --- |
| All through the trees | Not built: a cold scan would cross up to four hosts, and fill their caches |
| Storage names the last mounts that read the page | Not built: connections between all pairs of hosts |
| Storage keeps a leaky bucket for each page, and refers the excess to the tree | Kept. A popular page costs at most six reads and three for the roots, and one more round trip for each mount |

Each change was switched off by itself, in one run each. 60 mounts with 60 readers that all start at the publication, which
overloads 16 cores: `--readers 60 --history-seconds 60 --link-rate 110`. The 160 MiB caches hold little more than one seal.

| Switched off | Storage reads for each new page | With everything on |
| --- | --- | --- |
| Referral of old pages | 2.68 for old pages | 1.44 |
| Referral of index chunks | 0.31 for chunks | 0.04 |
| Hedge to a second peer | 0.00 for hedges | 0.00. No gain here: with pages sent ahead, no reader waited 100 ms |
| Pages ahead of the seal | Prefetch of 2.66 s. Readers made 0.16 hedges for each new page, and under 0.005 reached storage | 0.50 s |

In these runs the first sample of the counters could fall inside a checkpoint, which added up to 0.3 to the roots' three reads. The
benchmark now samples only 4 to 6 s after a publication.

## Failed peers

A mount whose parent failed used to ask storage, excluded the parent for 15 s, and then waited for it again. It now asks the parent's
sibling, pings a parent that has not answered in 200 ms, and readmits it only after a ping. At 120 mounts, with 4 paused and 4 killed,
all changes together took the reads from 5.5 to 3.9 and the prefetch from 3.75 to 0.85 s. By themselves, at 60 mounts, one run each:

| Switched off | Effect | With everything on |
| --- | --- | --- |
| Sibling | 0.16 storage reads for each new page because of failures | 0 |
| Ping during a request | Prefetch of 0.62 s | 0.38 s, but runs differ by as much |

`python -m bench.reads.failed_peers` found a bug in the first version. A hedge that won dropped the request to the paused peer, and its
ping with it, so the peer was never excluded: 186 of 1,116 reads waited 100 ms. With the request in a task of its own, 19 to 37 do.

The hedge to a second peer has a cost. With all other peers paused, a read used to take at most 117 ms, and now takes up to 519 ms
until those peers are excluded. A hedge to storage after 100 ms is what busy one-core hosts turned into 113 reads a second.

Stripes are now chosen by checksum, not by page id. The cache merges fetches by checksum, so two equal pages in different trees
could have made two mounts wait for each other until a timeout. This was found by reading, and never observed.

## 300 mounts after these changes

Reads for each new page fell from 7.3 to 4.7 to 6.1, and with failed peers from 9.8 to 4.1 to 5.8. Prefetch took 1.5 to 8.1 s and refresh p99,
where there were 1,000 samples, 1.1 to 1.8 s: the mounts move 36 GB for each seal on one machine that others were using. The roots read
3.8 to 4.5 times, not 3. They also fetch popular old pages, and a 160 MiB cache can evict a page before the slowest child asks for it;
the counter does not separate the two. Four earlier attempts failed, because the mounts' threads reached `kernel.pid_max`.
