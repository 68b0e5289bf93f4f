# Bottlenecks on separate machines, in the order found

measurements-0.1.0.md has the resulting figures. The short commit names below were those of main at the time.

1. **Checkpoints of 4 to 7 s** (28723a6, 6 storage nodes). DuckDB vacuums 120 tables one at a time. After appends merged
   their own tails (checkpoints-and-vacuum.md) they took 1.4 to 2.8 s. Wrong guess: that the engine's WAL was uploaded
   for every appended row. The 767 MB that suggested it came from loading the history.
2. **A writer hung for 120 s after a gateway's power loss.** Its request had been received, so no packet was in flight
   to provoke a reset, and ADBC has no keepalive option. A probe on a second connection cannot tell a restarted gateway
   from the old one. Chosen: an ingest timeout that grows with size and doubles. Closing the connection then hung in
   the same way on a paused gateway, and needed a timeout of its own.
3. **Cold scans at 37 to 47% of the link** (182 to 228 of 490 MB/s). Column-aware read-ahead (read-ahead.md) gave 75 to
   87%. Writing the disk cache costs about 10%. Scans of 8 row groups fetched 35% more than DuckDB read.
4. **Log recovery of 3.3 s**, from one replica at 115 MB/s. With parallel replay a takeover at 47 GB still took 6.0 s
   (log 2.0, engine 2.0 to 2.8, sequencer 1.2 to 2.1; efc40f7). Replaying the WAL through the page cache gave 2.7 to 2.9 s.
5. **One peer tree for each page** would have connected 950 hosts all to all. Replaced on paper by 16 fixed trees.
6. **Refreshes at 1.98 times the floor** (2c63c43, the 15-minute run). First guess: deleted rows left by tail merges;
   `count(*)` took 1 to 9 ms, so that was not it. `strace` showed the same median `pread` as on the floor (0.12 against
   0.14 ms) but twice the total. Each refresh made about 6 disk-cache reads and 6 peer fetches, and half the kernel
   stores were skipped, because prefetch outlasted the publication delay. 3 GB of memory and a 2 s delay gave 1.09
   (3922406). They were changed together, along with a fix of tail merges, so their separate gains are unknown. The delay
   adds a second to seal-to-visible. Not tried: prefetching only the columns that a host reads.
7. **The client spent 10 to 23 ms of CPU on each ingest.** ADBC runs Go's garbage collector whenever a cursor closes.
   Reusing the cursor gave 4 to 10 ms, and exposed that ADBC appends to a header each time it is set: the gateway took
   the first idempotency key, so a second, equal batch would have been dropped as a duplicate. It now takes the last.
   With `GOGC=1000` too, the ingest host fell from 2.4 to 0.7 cores and acknowledgment p99 from 151 to 74 ms. A debugger
   also paused one ingest process briefly in the 15-minute run. The gateway's own p99 is 46 to 57 ms.
8. **A mount with a 3 GB cache held 4.2 GB** while scanning; 3.4 GB on 669375a. See mount-memory.md.
9. **An unexplained collapse** (efc40f7). On one gateway host, every step of a seal took 3 to 10 times longer for four
   minutes, and ingest fell to 30,000 to 60,000 rows/s. A 15 s episode on the same host preceded the first fault, and
   another VM was lost at that time, so its host may have been overloaded. A retry storm is not ruled out: the writers
   still had the hanging close of item 2. The same faults on 669375a did not reproduce it.
10. **Ingest stops at 490,000 rows/s** (669375a), measured while 896 hosts were joining the network. The link was at 45%
    on average and the gateway at 4 of 8 cores. The largest jobs fell behind: each waits for one 5,000-row batch at a
    time, at a median of 193 ms. Not profiled. `--zstd-log` and chain replication were not compared. With 900,000 rows/s
    offered, seals took 13 to 14 s, and with the 2 s delay broke P3. Admission must allow for the whole seal and the delay.
11. **19 storage reads for each new page at 955 hosts**, against 4.1 at 59. Of 1,200 reads a second, three roots explain
    190 and hedges of demand reads 113. The counter also includes old pages that had left a 1 GB cache. The rest is
    unattributed; a counter for each cause is the next step. The metadata leader was no bottleneck, at 0.2 cores.
12. **P3 under overload** (item 10) was fixed in 843d930: see seal-deadline.md. **The collapse** of item 9 could be provoked with a
    congested gateway link: see log-congestion.md.
13. **The 490,000 rows/s were partly the benchmark's limit.** At 600,000 rows/s the largest job sends 22 batches of 5,000 rows a
    second, one at a time, and an acknowledgment takes longer than 45 ms. With batches of 20,000 the rate holds, and the gateway's
    own limit is 695,000. `perf` on the gateway at 542,000 rows/s: 55% idle, 15.5% in DuckDB, 5.9% in the gateway, 5.7% in the
    network tunnel. Wrong guess: that the link was next. `--zstd-log` gave 678,000.
14. **Items 6 and 7 again** (4174a67), with 1 + 2 GB of cache and the default delay of 0.5 s. Refresh p99 fell from 515 to 339 ms
    (1.98 to 1.19 times the floor), acknowledgment p99 from 151 to 42 ms, and the longest seal-to-visible from 6.0 to 4.9 s. Fetching
    pages during the checkpoint, protecting new pages from scans, and applying before the cut landed together; peer-distribution.md
    and seal-deadline.md have their separate effects. The VMs were also different ones. Mounts reached 1,154 MB, and 1,173 MB in the
    fault run, with a budget of 1,000 MB. The allowance above the budget was then halved (449b326).
15. **A takeover of 6.4 s** (4174a67), against 4.2 and 4.3 s in the earlier fault run, whose refresh p99 was 359 ms with 3 GB of
    memory cache and a delay of 2 s. The standby had never run an engine, and its start took 2.1 s against 0.9 s in the second
    takeover. Not tried: a standby that starts DuckDB and reads the catalog and the keys ahead of time. Refresh p99 rose to 518 ms, all
    of it in first refreshes after a seal. The likely cause is the snapshots after a takeover, which hold up to 20 s of rows.
16. **Storage reads by cause at 560 hosts** (449b326), warm, for each new page: roots 3.5, read-ahead 3.2, demand 1.4, a slow
    replica 0.4, index chunks 0.3, hedges and failed peers 0.01. The storage nodes counted 10.7, which includes the gateway and their own
    reads. The 955 hosts of item 11 had 19 warm and 36 cold, against 16.6 cold now. The only run of 60 hosts on this code had empty
    memory caches (6.2). Against the warm 4.1 of item 11, the warm 10.7 also misses twice that. Refresh p50 on the one-core hosts was
    935 ms with a delay of 0.5 s, against 489 ms with 2 s.

A three-host cluster with 8 cores for each mount and new connections had 1.25 and 1.51 times the floor at p50 and p99 before item 14,
in a ten-minute run of the tarball whose 24,480 answers were right. It has not been repeated.

DuckLake's first step lost 11 of its 120 readers, which started before the last table was loaded.

Two reports showed false violations. In the first fault run the ingest host's file was missing, so no row count matched
a write. In the 59-host comparison the snapshot checks started at two snapshots of the run before; they now wait for the
period to start.

## The warm standby, on 16 machines

3 metadata nodes, 2 gateways, 6 storage nodes, 3 query hosts, an ingest host and a host that checks snapshots. One gateway ran the build
without the warm standby and the other the build with it, so takeovers alternated. Each was stopped at `seal.before_commit`.

| Standby | Log, s | Engine, s | Sequencer, s | Write gaps, s |
| --- | --- | --- | --- | --- |
| Cold | 0.93, 1.30, 1.30, 2.57 | 0.25 to 0.33 | 0.49 to 0.73 | 3.34, 3.68, 3.57, 5.12 |
| Warm | 0.03 to 0.05 | 0.12 to 0.20 | 0.12 to 0.17 | 3.20, 3.36, 3.39, 3.37 |

The takeover fell by 1.2 to 3.2 s and the gap hardly at all: the bottleneck had moved to the Python writer's ingest timeout of 3 s.

Three power losses then gave 5.96, 2.12 and 2.09 s, although a gateway was active after 2 s each time. In the first, the jobs had
connected to the standby. It reported the lost gateway, and the writer moved on to the next address, which was the dead one. On one machine,
with a paused gateway, that took 21.7 s in each of three runs: gRPC's connect timeout is 20 s. Staying on a gateway that answers gave 1.6 s. A connect
timeout of 3 s took a new writer whose first address is silent from 20.1 to 3.1 s. With both, and the jobs on the standby again, the first
power loss gave 2.19 s.

A shorter ingest timeout was not tried: under overload, acknowledgments take seconds, and each expiry resends a batch.
