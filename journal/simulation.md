# Deterministic simulation

## Problem

Tests on real processes cannot drop unsynced writes, inject a few hundred faults an hour, and do not repeat. The bugs
that matter need two or three faults at particular steps.

## Design

- **One paused tokio runtime for each process, and an own scheduler.** The design suggested turmoil. The production code
  already reaches the world through `Transport`, `Disk` and `Environment`, so simulated TCP would add only cost. What the
  simulation needs beyond that is SIGSTOP, and a stop in the middle of a step at a crash point: with one runtime for each
  process, a pause is not running it, and a kill is dropping it.
- **A model of DuckDB on the production volume.** The real engine has its own threads and needs FUSE. The model writes a WAL
  in two parts, reuses blocks and checks each block's version, so a wrong page in a recovered file is noticed. The price
  is that the model must learn each statement that the sequencer sends.
- **One process for each seed, with `getrandom` replaced.** tokio seeds each runtime from `RandomState`, and that seed
  orders the wakeups of a `watch` channel. Logging advances `RandomState` too, so runtimes are built on a new thread.
- **Each seed enables about 40% of the kinds of faults,** so that a rare pair gets enough time.
- **Planted bugs live in a script that patches a copy.** Switches in the production code would have been simpler to run in
  CI, but they would ship. All bugs go into one build, selected by a variable.

## A weak checker finds nothing

The first workload had inserts and deletions of single rows by their own writer. Such writes commute, so the checker
compared sets. It passed 3,100 seeds, which I first took for a sign of a sound system.

The second workload added writes whose result depends on order (delete all, replace, rebuild, move, swap), slow and aborted
bulk loads, and the removal of storage nodes. Its checker replays the writes in commit order and compares row counts too.
10 of its first 10,000 seeds failed. Three causes explain the eight whose logs I read; the other two had the same symptom
as the second cause. With the three fixes, 10,000 seeds pass.

## Bugs

**A commit sequence that moved (5 seeds).** A statement whose file changes were logged, and whose commit record was not,
got "the end of the log" as its commit sequence, in memory only. After a second failover it got the new end, behind writes
that had seen it. No row was lost, but a snapshot no longer held a prefix of the reported order, and an idempotent retry
could return two different numbers. Recovery now logs the missing commit record before it accepts writes.

**Recovery waited for ever (4 seeds).** A replica whose `fsync` had failed reported itself as damaged, and recovery accepts
one damaged replica. Two transient failures in one segment stopped all writes until a node was restarted, which cleared the
flag. That showed that the flag protected nothing: a failed `fsync` affects only a frame that was never acknowledged. The
replica now refuses the writer as before, and counts as evidence.

**A pinned page was reported as lost (1 seed).** A page had two copies. One node's disk was rolled back; the other node was
down for longer than `rereplication_delay`, so the placement stopped naming it. Every assigned replica and every live node
answered "not found", which is a permanent error. Asking the nodes that are down as well was the first idea, but readers
rely on a quick "not found" to notice a compaction. So the error is reclassified only after the manifest has been
refreshed: while any node is down, it is "unavailable", and the reader retries.

**A drain never finished on an idle database.** An end-to-end test found this one. A checkpoint's own log records lie above
its cut, so their segment stayed until the next seal, and an idle database had none. Such a segment would also have
outlived its three nodes. A gateway now seals once more, without a snapshot, and Raft also trims when a segment starts.
