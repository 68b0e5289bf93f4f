# One list of problems

## The problem

In 0.1.0 the status page, `status` and the alert rules each had their own idea of health. The page said "The cluster is healthy." with two
full disks, with seals blocked, with a transaction that held every writer of a table, and with every mount dead. Each figure was
true. What was missing was memory (a dead process simply left the list) and the gateway's own view (who waits for whom).

None of the options below was benchmarked: this is not on the critical path, and they were chosen on paper.

## Remembering a dead process

| Option | Why not, or why |
| --- | --- |
| Register mounts and gateways in Raft | It survives everything, but changes the stored state for a display, and a reader's token would write it |
| Derive dead mounts from their leases | A lease expires, and the alarm would end with it |
| Keep silent reports on the leader | The host that takes a mount down may also hold the leader, and the next one knows nothing |
| Send each report to every metadata node, and merge the newest (chosen) | Three small requests every 2 s for each process. The merging request also names the metadata nodes that do not answer, without a quorum |

A process that stops on request says so in a last report. That separates a crash from a scale-down, and it is why a clone without a gateway raises
no alarm. The costs: a restart of all metadata nodes forgets who is down, and a process that dies before its first report is never known.

Reports are too slow for gateways: the leader lists a dead one as a standby for 5 s. So each observation asks every listed gateway directly.

## Attributing locks to statements

The admission list looked like the natural source, but it holds only engine transactions. A write that waits for a barrier has not been admitted
yet, and an append never is, so it would have listed no waiter at all. The lock table alone misses the writes in a merge queue. So each request
carries its statement in a task-local variable, which the lock table and the merge queue record.

Cancelling by dropping the request's future would be simplest, but a dropped request may still commit, while `cancelled` promises no effect. The cancellation is
linked to the request's own, which is checked only at safe points. A requested commit is exempt: the commit of deferred loads is such a dropped future.

## Data age

The seal age grows on an idle database, so it cannot raise an alarm. The gateway keeps the acknowledgment times of unpublished writes instead, in groups
of 100 ms. After a failover those times are lost. Counting from the new term's start would hide a gateway that keeps restarting without ever sealing, so
recovered writes count from the newest snapshot's cut, which overstates the age after an idle period.

## Refresh latency

A mount sees reads, not queries. The time from the open of the database file to its close equals a refresh for a reader that connects each time, and
overstates it for one that keeps its connection. The chart therefore has the median beside the p99.
