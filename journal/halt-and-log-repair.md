# Halted gateways and the repair of the open log segment

## The problems

Three reproductions failed on 0.1.0.

- With no gateway, replacing three disks in turn lost an acknowledged row, while `status` and `verify` reported health. Only closed
  segments were repaired, and three empty replicas "proved" that the segment was empty.
- `restore` committed twice when the gateway died after its commit, so the documented undo restored the wrong snapshot.
- A WAL entry or an append that DuckDB rejects ended every term, forever. No command could get past it.

## The open segment

| Option | Result |
| --- | --- |
| Close every segment whose gateway is gone | Rejected on paper. A gateway that is cut off from Raft goes on acknowledging, and would be fenced with nobody to take over. Disks that are lost while the whole cluster is down would still count as empty |
| Treat "restarted, and has no file" as damage | Rejected on paper. An idle gateway's open segment has no file anywhere, so a plain restart of the cluster would halt |
| One marker for a new disk, removed after the first repair pass | Rejected on paper. A new cluster that is killed before that pass has three marked disks |
| A marker for each segment that is open when a new disk joins, written before the node registers | Chosen. A directory of 0.1.0 has no markers and is trusted, and no Raft or log format changes |

Replicas copy from each other without a fence, since a segment has one writer. A missing segment counts in the node's
`missing_page_count`, so that scripts that wait for `under_replicated_page_count` also wait for the log, and no message changes.
Closing without a gateway remains for one case: a replica on a draining or lost node, which must move.

The price is that two disks lost together now halt the gateway, also if the third replica happens to have everything. It cannot prove that.

## Replacements

A request id in Raft would have changed the stored state. The lineage already changes with each replacement, so the request carries the
expected lineage, and the command finds its snapshot by digest after a refusal, as `import` did.

## The halt

| Option | Result |
| --- | --- |
| Store the halt in Raft | Needs a new format of the state, and a command to clear it after a limit is raised |
| The gateway holds the lease without an engine | Chosen. Standbys forward to it as always, `restore` has an epoch to commit under, and a restart is the retry |

Returning to the newest snapshot is the only choice after a rejected replay. After a rejected apply it would drop good statements, which
the log cannot give back as SQL, so there `recover` drops only the appends of the rejected transaction.

Wrong guesses:

- Every engine error looked like a rejection. But the end of a term fails all file operations, so an outage of storage also produces engine errors.
  Only a failure that ended the term counts.
- Letting the standby try after every failure looked harmless. With bad appends in three tables, `recover` needed five runs, because the
  two gateways alternated and each knew only its own discarded ranges. A gateway now keeps the lease from its last failure until the halt ends, and the same case takes three runs.
- The decision to discard first lived only in the gateway's memory until the next seal. If that gateway died first, a standby with more memory could apply the
  appends that the administrator was about to load again. The halted term now writes the decision to the log, as a `Discard` record.
- A rejection named every table of the failed transaction, so `recover` dropped the appends of healthy tables. Retrying each table in the same term does not help, because an
  internal error invalidates the engine. The term after a rejection applies the recovered appends one table at a time instead.
- An engine that was killed while it opened the files counted as a rejection. Killing each new engine within 150 ms halted a healthy database for good after six kills.
  Such an exit now counts as a crash, and a halt that rests only on crashes tries another term after `--stall-timeout`, doubling each time.
- An engine that could not start at all counted too: as a crash without `libduckdb.so`, and as a rejection with the wrong protocol version, whose exit status is that of a fatal error.
  A new, empty database then asked for `recover`. The gateway now pings the engine before it sends `Open`; a failure of that ping names the host and releases the lease.

## Data of 0.1.0

A cluster of 0.1.0 was killed with 4,000,100 unsealed rows in 900 appends to 13 tables, one of them partitioned, and 601 unsealed statements
on a keyed table and a sequence. The new binaries had sealed it 2.1 s after their start, on tmpfs, and every table's count and hash were equal.
