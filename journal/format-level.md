# The format level

**Problem.** New stored formats are planned, and 0.3.1 has no rule for when one may be written. A standby gateway of 0.3.1 that was offline during an upgrade could take over a database that it cannot read.
Every message and Raft record is postcard, which is positional, and 0.3.1 rejects trailing bytes. So no existing request, view or state can gain a field.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where Raft stores the level | As the version of the snapshot record, and of each log record that needs it. At level 1 every byte is as in 0.3.1, and an older node names the version that it refuses | A field of the state, which 0.3.1 cannot decode, so no failback would work |
| How the leader learns a process's release | Four requests (register, report, acquire, renew) travel in an envelope with the sender's level. A request without one is of level 1. A sender falls back to the plain request if the server lacks the envelope | The leader asks each process: that needs connections from metadata nodes to gateways and storage nodes, and misses a paused process that returns without a new registration. A higher protocol version: it would end the rolling upgrade |
| A process that is down during the rise | A gateway or storage node does not block it, and is refused when it returns. A metadata node blocks it, because it would receive an entry that it cannot decode | Requiring every gateway: the cluster does not know the offline ones |
| An acquisition that was checked just before the rise | The command carries the level of its check, and the state machine refuses it at another level | A lock on the leader: a rise that times out can still commit after the lock is released |
| What a new cluster is | One that has never had a storage node or a database. The first such request sets the level, unless a member answers as an older release | A key in the configuration, which older commands would have to accept |
| How a writer asks | `Cluster::fetch_format_level` takes the highest level that any metadata node has applied. The level never decreases, so a stale answer is safe | A read on the leader: with a leader of 0.3.1 and newer followers, the call retries until its timeout |

## Checked with the binaries of 0.3.1

A cluster of 0.3.1 was changed one process at a time, with a write and a seal after each step.

| Step | Result |
| --- | --- |
| The command with an old metadata node, gateway or storage node running | Refused at once, with the process's name |
| Everything upgraded, then the metadata nodes failed back, then the rest | Every write and seal succeeded, also with new gateways and storage nodes under an old leader |
| The command while an old standby and an old storage node were paused; then the active gateway was killed and both resumed | Both exited with the reason, also after a restart. The standby got no lease |
| An old metadata node on its directory after the rise | Exited: "the Raft log has format version 2, but this release supports version 1" |

The history checker's rolling upgrade from 0.3.1, with that release's Python package and the command as its last step, had 19 restarts under 145,000 rows/s and no violation. Its longest write gap was 9.9 s, on seven cores of a saturated machine.

## Limits

- Mounts, query services and commands declare no level. A format that they must read needs a check of its own.
- An old active gateway that was paused during the rise can commit a seal until its next renewal is refused. Its database has had no newer gateway, so it holds no newer format that a gateway writes.
