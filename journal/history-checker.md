# What the history checker must do to find real bugs

**Problem.** The checker and the system were written side by side, and every crash-point test passed on its first run. A
review of the checker against the promises, and its first runs, showed what each had missed.

## Gaps in the checker

| Gap | Effect | Change |
| --- | --- | --- |
| "Kill the mount's children" hit the supervisor, which is the child | A killed mount that resumes its open files was never tested | `kill_parent` |
| Mounts kept their 10 GiB disk cache | Pinned readers never fetched an old page, so early collection could not show | 128 MiB |
| Failed opens were retried silently | A mount that refused every open passed | `check_read_availability` |
| A clock jump on a gateway counted as an outage | It excused late publication | Excluded |
| The crash-point list of the failover tests was typed by hand | It lacked 14 of the gateway's 26 points | Read from the source code |
| No outage lasted more than 3.5 s | The stall timeouts never fired | `isolate_long` |
| A retry always followed its write at once | Keys that a seal or a failover forgot could not show | Late retries |
| Partitions and the second engine were unused | | Four partitioned tables; two slow statements |
| Two mounts, and a tree has three roots | No round used a peer, a referral or a hedge | Eight mounts. The summary counts each of these paths |
| Every fault on a gateway counted as an outage, and no seal was slow without one | The 15 s of P3 were never approached | `slow_checkpoint`, which excuses nothing. With weight 2, two of them filled the gateway's lane for a whole round, so it has weight 1 |

## Bugs in the system

| Symptom | Cause | Fix |
| --- | --- | --- |
| Rolled-back rows were committed, in 4 of 4 rounds | The driver applies an echoed header asynchronously | [flight-transactions.md](flight-transactions.md) |
| `pagelayer.Writer` raised on a failover that a standby reported | ADBC sets no `vendor_code` if a reply has headers. The package's test killed both gateways, so it saw only transport errors | Parse the code from the message |
| HTTP 400, "the file is malformed", for a valid load | Its reader process had been killed | SIGKILL gives 429 |
| A restarted storage node exited: "another process has registered" | Its killed predecessor's registration was applied after its own, probably held up by a partition of a metadata node | Register again if the recorded address is the node's own. The first attempt changed only the node, and the metadata service refused its boot id as a replaced one. A counter in the request would not survive a wiped disk |
| (By reading) `sealed_at` stayed a day ahead after a clock jump | It was clamped to the previous snapshot's, and retention then deleted nothing | No clamp. The price: a snapshot sealed during a backward jump keeps its early time |
| (By reading a fault list) A gateway that saw a full disk and then lost its route to storage kept its lease | "Full" suppresses the stall timeout, and was cleared only by progress | The report expires after 3 s |
| (By reading) An ingest inside a transaction committed by itself after a failover and a failback | The connection's "no open transaction" outlived the gateway's term. The checker's clients never turn autocommit back on, so they could not find it | [flight-transactions.md](flight-transactions.md) |
| The same HTTP 400, in seeds 301 and 204, while another program used up the host's process ids | The reader could not start a thread. P1 to P5 held, through 26 gateway epochs in seed 301 | The gateway pings a reader before it sends the file, and replaces it. A failed setup gives 429. The first attempt had only an exit status, and the regression test found a thread that aborts in Rust's own startup |
| Write gaps of 34 to 62 s under full load | Recovery outlasted the time between gateway faults | [recovery-time.md](recovery-time.md) |

## False alarms

- **Two reads of one range differed**, on handles of a mount that had been killed with its supervisor. The first guess was
  inode recycling. The kernel returns the cached part of a range and fails only the next read. The reader now continues
  after a short read, so a wrong byte or an early end of file still changes the digest.
- **A reader died of SIGKILL.** The harness signalled the process id of a dead node, and with `pid_max` at 32,768 ids were
  reused within a minute. It now holds handles that include the start time. This was the only candidate found; the kill
  itself was not traced.
- **"Server does not report transaction support."** ADBC asks once, when it connects, and ignores a failure. The checker's
  clients first reconnected at this error, which hid that their users would write in autocommit mode. They now ignore it,
  as `connect` does, and the gateway must refuse their writes.

## Bugs planted in the product

`tests/test_history.py` plants effects in a recorded history, which tests the checkers but not the clients and faults. So
five one-line bugs were also compiled into the product once. Each got one 50 s round at 3,000 rows/s, with seed 2.

| Bug | Faults | Reported |
| --- | --- | --- |
| `wait_until_durable` returns at once | kill, isolate | P1 and P5, 3 violations |
| A recycled inode skips one snapshot's changed pages | pause | P2 and P4, 58 |
| A mount trusts its `latest` for 200 ms too long | pause | P3, 1 |
| Retention ignores a lease's list of pins | pause | P4, 3 |
| A log replica ignores its fence | pause, isolate | P1 and P5, 191 |

P3 has the least margin: a round has about 17 publications, and it caught one of them.

Two more were planted together for one 40 s round at 5,000 rows/s, with `slow_checkpoint` as its only fault. A seal deadline
of 60 s was reported as P3, "not visible for 16.8 s". A flipped bit in each page from a peer was reported as P2 and P4.

## Runs with eight mounts

| Code | Seeds | Faults or steps | Violations |
| --- | --- | --- | --- |
| 449b326 | 201 to 203 | 167 | 0 |
| 449b326, with the host out of threads | 204; 301 (maintenance) | 56; 23 | 3 and 5, all of `check_recovery`: six HTTP 400s, and two clients that could not fork |
| 42bcad2, which fixes the HTTP 400 | 204 to 210, 302; 301 (maintenance) | 400; 23 | 0 |
| 90a3f3e, which limits the gateway's arenas | 211 | 51 | 0 |

The host had enough threads when 204 and 301 were repeated, so the evidence for the fix is the test in `tests/test_http.py`,
which covers an idle reader. No test covers the 429 of a new reader that cannot start.

## Query services, blocked checkpoints and upgrades

Each protocol reports the snapshot of its answer, and two other mounts run the same queries on every snapshot. A service's answers also enter the check of
`latest`, which is what finds an early snapshot. One round of 30 s found each planted bug: 591 violations for a stale cache entry, 1,427 for a cached `now()`,
and 405 for an early snapshot. Before seals used a second engine, the job with open transactions gave six snapshots with a WAL in 45 s.

The first 31 rounds, with about 1,900 faults and without the session jobs, showed two violations:

| Seed | Violation | Cause |
| --- | --- | --- |
| 7101 | A transaction that began 7 s after its mount's restart failed | The service reused the dead mount's file, whose attributes the kernel still had. It now compares the mount point's device |
| 7503 | A clone differed from its source | The mount was killed just after the open, and the test hashed one `pread`, which returns the cached prefix without an error. It now reads to the end |

The first upgrade waited on `status`, which fails unless it has the metadata leader's release. The steps now wait on `/ready`.

After both fixes, 10 rounds with 645 faults and 75,662 requests to the services over HTTP and Flight SQL had no violation. Six ran at the full load on 8 cores,
where the longest gap between acknowledgments was 33 s.

## Timeouts, streams and crashing statements

A second reading of the checker found that no round ran a statement timeout, a streamed result or a statement that crashes DuckDB, and that three groups of
crash points were never armed. The check of a service's answers passed if a protocol had no client at all. `scripts/plant-bugs` counted a crash of the check, or a violation of any promise, as a find.

| New client | What it needs to be effective |
| --- | --- |
| Writes with a timeout | The timeout shrinks after an acknowledgment and grows after a timeout, so half of the writes time out near their commit. With a fixed range, 78% timed out on a busy host |
| Streamed results | 17 killed processes and 8 crashing statements interrupted no stream: a gateway replies only after 16 MiB. Half of the queries now have a timeout that ends them midway |
| Crashing statements | Each has a new text. The first round found that blame was lost under load ([crashing-statements.md](crashing-statements.md)) |

## Long write gaps

Gaps of 33 to 44 s had been put down to overlapping faults. Eight rounds at the full load, on 12 cores of a host with a load average of 30 to 260, gave these causes.

| Gap | Cause |
| --- | --- |
| 42.8 s | The load had ended, and only a few statements were left. They waited through two checkpoints that the fault `slow_checkpoint` delayed by 16 s each |
| 36.1 s | Such statements again, then a kill of every process, and an engine start of 17 s |
| 30.0 s, without an outage | A defect, below |
| 13.6 s | An engine start of 12.5 s |
| 12.7 s | The gateway was cut off from storage for its stall timeout of 10 s |

An engine starts in about 11 ms for each MB of WAL: 0.75 s at 60 MB, 1.8 s at 196 MB, 8.7 s at 740 MB. When terms end faster than a seal completes, no checkpoint removes the WAL, and a term can
add its recovered backlog to it. One round completed no seal for 100 s. A checkpoint before the first statement of a term was rejected on paper: a WAL above 512 MiB is logged without any statement,
and every ordinary failover would delay its upserts by a seal.

The defect: `CREATE OR REPLACE TABLE queue AS FROM queue` had moved to a second engine, and held its lock while it waited for a seal. A script on that table waited for the lock with its
transaction open, so the seal had to fork, and every change that needs a checkpoint failed. Two forks missed their deadline, and the table's appends waited 72 s. An autocommit write now waits for a lock no longer than it has run, at least
750 ms, and then retries with its locks taken first. Before the change, two of five rounds had clients that gave up after 120 s.

## Keyed rounds

0.3.0 repeated or lost keyed writes around restores, beside a query that exhausted the memory, and after storage nodes had exchanged their addresses. No round did any of these.
The rounds' checkers assume that the database never returns to an earlier state, and new faults would have changed the existing seeds. So `tests/history/keyed` has its own jobs and model.
Each write stores one row. The model knows each row's commit sequence, and so whether a repeated key must be stored, be a duplicate with that sequence, or may be refused.

`python -m tests.history.keyed --seed 1 --cycles 4` passed at 85ab03af. On 0.3.0:

| Scenario | First violation |
| --- | --- |
| `restore` | An attempt that the gateway had fenced committed after the restore |
| `table_restore` | A key was stored again beside its restored row |
| `import`, `backup_restore` | A repeated key got no reply in 60 s |
| `memory` | Another job's valid INSERT was refused as `invalid`, with "Current transaction is aborted". The round ends at its first violation, so it did not reach a repeated write |
| `addresses` | A table was missing, together with its acknowledged rows |

At 775040e4, `--seed 1 --seeds 3 --cycles 4` passed the 15 rounds that fitted into 270 s, all but the last three scenarios of seed 3.
Two runs of one seed had different steps, because the sample of keys drew from the steps' generator. It now has its own, so the messages above can differ today.
`make test` omits `memory`: it passed its 3 runs, but it requires that no term ends, which the open [bug of one statement's memory](bugs/memory-of-one-statement-fails-others.md) can break.
