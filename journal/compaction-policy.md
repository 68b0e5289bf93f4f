# Compaction policy, and what grows with the page count

**Problem.** 8,640 seals a day with 800 pins must leave a shallow chain, return space quickly, and cost the same for each seal at any
database size.

**Policy.** Layers hold only index entries (34 bytes for a page of 262,144), so rewriting them is cheap and depth is what matters. A
layer joins a merge when it has at most 4 times the entries of all newer ones. `crates/index/tests/compaction.rs` replays a year of
seals in three size patterns: the chain stays below 16, and an entry is rewritten at most 100 times, or 0.013 bytes for each page byte.
Size tiers alone never revisit the oldest layer, so a second rule merges everything once invisible pages exceed 10% of the visible ones.

**A day of seals** (`python -m bench.day_of_seals`, first run). Depth reached 11, and 3,204 cold re-reads matched. Compaction and
collection wrote 0.09 bytes for each page byte, seven times the bound above, although the tiers were unchanged. The likely cause is the
second rule: the file has only 18 MB, so its 4 MiB minimum is reached every few seals, and each time the whole index is rewritten.

**A miss: cold reads of the oldest snapshot.** They took 4.25 ms against 3.19 ms after the first seal (1.33 times; the latest took 1.10
times). The first seal's layer is one chunk, while a day later the oldest layer is a root and leaves: one more round trip.

| Option | Result |
| --- | --- |
| Load only the roots at open | Not built. It removes one round trip from both cases, which makes the ratio worse |
| Larger chunks | Not built. Every cold lookup in a large database would pay for them |
| Preload at every seal | Not built. Storage load would grow with the number of mounts |
| Preload up to 64 chunks when a mount first opens a database | Built (29954c2), and removed |

A second day with preloading gave 2.73 ms after the first seal, 2.42 ms for the oldest snapshot (0.89 times) and 4.34 ms for the latest (1.59
times); with the open included, 1.29 and 1.26 times. The preload overlaps with an old snapshot's pin, which is a Raft write. Opening the latest
needs none, so its first read probably queues behind the preload. The latest matters more, so the miss for the oldest stays.

**Wrong readings while measuring the page count.**

- At 8.4 million pages a node seemed to read 211,757 entries for each seal, against 2,080 at 84,000 pages. That is 8.4 million over the 40
  seals of the run: a merge needs four layers, so the first small seals triggered the merge that loading had left. With warm-up seals,
  the figure at 84 million pages is 2,053.
- At 84 million pages a node then seemed to spend 107 ms of CPU time for each seal, against 8. The benchmark's idle test (3 s) was shorter
  than the delay before garbage is freed (5 s), so it probably counted the freeing of that merge's input. A profile of the same nodes a
  few minutes later, over ten gateway seals, showed 12 ms for each. The idle test now takes 8 s.

**Endless rewriting.** With 21,000 segments of 40 KiB, which emulate the file count of 2 TB, the nodes never became idle. The first guess
was a finite backlog, slowed by a sum over all segments before each rewrite (half of the profile). But the file count was the same ten
minutes later. Index files counted as waste, and for small pages they exceed the 20% that makes a rewrite due, so each rewrite produced a
segment that was due again. They no longer count. The sum remains, since segments of 128 MiB are rewritten rarely.

**Retention counts from supersession.** It first counted from `sealed_at`. An idle database seals nothing, so its latest snapshot can be
older than the retention period, and the snapshot before a mistaken `DROP TABLE` would have been deleted seconds after it.

**Unresolved.** A group commit of pages is limited to 1 MiB while the log is active, so that a log `fdatasync` does not wait behind it. A
check with two threads on a shared virtual disk could not tell 1 MiB from 16 MiB (log p90 13 and 19 ms against 14 and 14 ms). The limit
stays, because one seal's pages must not occupy a 230 MB/s disk for 70 ms at a time, but its gain is unmeasured.
