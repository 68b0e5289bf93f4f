# Distributing new pages

## Problem

After a seal every host wants the same new pages, about 80 MB at 150,000 rows/s. If each asks storage, 300 hosts need 23 GB for
each seal, from nodes that send 110 to 250 MB/s.

## Strategies

`python -m bench.reads.herd`, with all mounts on one 32-core AMD EPYC VM; docs/performance.md has the current table.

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

