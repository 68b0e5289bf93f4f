# The freight load beside a careless job

`python -m bench isolation SCENARIO --client-cores 6` runs the freight load (120 tables, 150,000 rows/s), 14 refreshes a second through stock
connections, and 5,000 upserted rows/s. The job starts after 80 s. The figures cover the next 330 s, or 150 s with `--job-seconds 120`.

One run each, on an otherwise idle 32-core AMD EPYC VM with the data in tmpfs. Two scenarios ran at a time, each on 16 cores: 10 for the servers and
the job, and 6 for the mount and the clients. The code was f80a86a with keyed staging and merged updates, but without that commit's later memory bound.
A long run has 4,620 refreshes, 42,160 appends and about 660 upserts; a short one 2,100, 19,166 and 300. So upserts have a maximum, not a p99.

## Results

No run had a wrong answer or a snapshot with a WAL. Every job ended as it should.

| Scenario | Job, s | Refresh p99 before, ms | Refresh p50 / p99, ms | Append p99 / max, ms | Upsert p50 / max, s | Longest checkpoint, s | Longest snapshot interval, s | Forks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `none`, long | | 152 | 102 / 209 | 15 / 63 | 0.10 / 2.3 | 1.3 | 11.1 | 0 |
| `open-update` | 301 | 146 | 86 / 165 | 18 / 154 | 0.19 / **10.3** | 7.7 | **40.4** | 23 |
| `model-build` | 312 | 126 | 87 / 151 | 17 / 126 | 0.19 / **11.4** | 7.5 | **21.3** | 25 |
| `keyed-load` | 79 | 118 | 97 / 153 | 13 / 38 | 0.10 / 1.7 | 1.2 | 10.6 | 0 |
| `large-delete` | 34 | 116 | 94 / 154 | 14 / 51 | 0.09 / 30.4 | 5.0 | 37.0 | 1 |
| `drop-script` | 301 | 127 | 86 / 154 | 18 / 248 | 0.19 / **11.4** | 8.5 | **23.1** | 25 |
| `none`, short | | 127 | 92 / 143 | 14 / 46 | 0.09 / 1.9 | 1.2 | 10.4 | 0 |
| `crash`, short | 120 | 114 | 91 / 156 | 19 / 528 | 0.10 / **2.3** | 0.7, before the failover | 10.7 | 0 |
| `runaway`, short | 120 | 117 | 88 / 164 | 16 / 82 | 0.09 / **5.24** | 4.2 | 12.7 | 4 |
| `excess-upserts`, short | 121 | 136 | 97 / 159 | 23 / 92 | 36 / 74 | 3.6 | 13.5 | 1 |

**Refreshes** must stay within 1.25 times the undisturbed p99. They are at 0.72 to 0.79 times the long undisturbed run, and 1.09 to 1.15 times the short one.
The long one was the slowest run of all, for an unknown reason; against 143 ms, the long scenarios are at 1.06 to 1.15.
A run's first 80 s are no reference, because refreshes slow down as the tables grow: that ratio is 1.13 and 1.38 without a job, and 1.13 to 1.40 with one.

**Appends** keep their p99 of 50 ms everywhere.

**Upserts** should wait at most one checkpoint plus 1 s. `keyed-load` meets that. The undisturbed long run is at the limit, as is `runaway`, whose wait is the checkpoint of
40 s of deferred appends. In `crash` it includes the one failover. `excess-upserts` has no target: one call took at most 4.9 s, and the writer fell 74 s behind its schedule.

## The three long transactions miss two targets

Seconds since the job's start, in `drop-script`. The other two are similar.

| Time | 25 | 65 | 105 | 140 | 170 | 200 | 225 | 265 | 310 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fork's start and replay | 1.3 | 1.6 | 2.1 | 4.7 | 5.5 | 7.7 | 8.1 | 12.6 | 16.0 |
| Its inserts and checkpoint | 3.2 | 4.6 | 4.6 | 4.7 | 5.3 | 6.8 | 7.0 | 7.4 | 7.4 |

For the first 180 s, no upsert took more than 0.9 s in `drop-script`, 0.8 s in `open-update` and 1.6 s in `model-build`. Seals were at most 20 s apart for the first four minutes.

The replay starts to grow after about 100 s. The likely cause, from the code and not from a profile: the deferred appends have then filled three quarters of
`--max-backlog-size`, so short queues are applied to the main engine and enter its WAL. Once a fork takes more than 10 s, statements are held for the expected excess
over P3's 12.5 s, which is the upserts' wait. In `open-update` one fork was slower than expected and was discarded, which doubled one interval to 40 s.
At 300 s a fork takes 23 s, so these jobs were close to `--fork-timeout` (25 s).

The lower bound would be a constant cost for each seal, as in an ordinary one (about 1 s). A fork redoes all work since the last checkpoint instead.

| Tried | Result |
| --- | --- |
| Publish the WAL | Each reader replays it: 2.2 s for a refresh |
| Keep appends out of the main engine; insert them in the fork as small row groups | Kept ([figures](seals-and-open-transactions.md)). Flat until the backlog is full |
| Merge the WAL's updates before the replay | Kept; see below |
| A fork that lives on, or the transaction in a second engine | Rejected on paper, in the same entry |
| A larger `--max-backlog-size` | Not measured. It should move the rows from the replay to the parallel inserts |

The same `CREATE TABLE AS`, alone in its request and with autocommit, moves to a second engine and needs no fork.

## What two changes gain by themselves

f80a86a against ef729f1, side by side on the shared machine at a load average of 150 to 180, one run each, with `--jobs 10 --rows-per-second 5000 --readers 1`.
That load inflates every time, and in `open-update` neither upsert writer kept its schedule, so the table gives the duration of one call.

| Change | Scenario | Job, s | Longest upsert call, s | Longest snapshot interval, s | Longest replay of a fork, s |
| --- | --- | --- | --- | --- | --- |
| Staging a keyed load | `keyed-load`, before | 126 | 29.4 | 36.6 | 6.0 |
| | after | 182 | 3.7 | 12.8 | No fork |
| | 50 million random keys, before | 238 | 92.6 | 99.3 | 8.5 |
| | after | 426 | 4.7 | 13.7 | 3.1 |
| Merging the WAL's updates | `open-update` for 240 s, before | 246 | 10.9 | 41.7 | 27.9 |
| | after | 242 | 3.2 | 13.2 | 7.8 |

The single commit of a keyed load stalled every other commit while DuckDB merged the index. Staging removes that stall, and makes the load itself 44 to 79% slower.
Random keys (the benchmark's, multiplied by an odd constant) were expected to make each checkpoint write the whole index, but the longest took 3.0 s.
That staged load outlasted the 290 s of measurement, so its last third and its commit had no upserts beside them. The load average varied from 50 to 160.

DuckDB reads a whole vector to replay each update entry, and uniform upserts make one entry for each column and vector. The fork now replays only the last value of each cell.
Its review found that the merge's memory was unbounded, about 9 GB for a WAL of 1 GiB of `BOOLEAN` updates. A transaction above 16 MiB of updates is now copied, and a merge ends at 4 million cells.

## The large `DELETE`

A seal waited 22.2 s for the `DELETE`'s commit, which stalls every other commit in embedded DuckDB too. The seal then checkpointed for 5.0 s before it admitted the waiting upsert.
So the gateway adds one checkpoint to the stall, and **misses** the target of adding nothing. Admitting statements first would age the snapshot further, and was not tried.

A comparison with embedded DuckDB, side by side on the shared machine at a load average of 170, was useless: the other table's update waited 121 s there, and 42 s on the gateway.

## Reproductions

The six scripts that showed these faults in 0.1.0 pass on ef729f1. That of the crashing statement no longer causes any failover, so it proves little; the `crash` scenario
imports the value that crashes DuckDB.

## Rounds of the history checker

The checker had no staged load into a keyed table, and now draws one (`bulk append keys`). All four rounds ran on ef729f1, at load averages of 50 to 250.

| Seed | Arguments | Faults | Result |
| --- | --- | --- | --- |
| 9100 | `--duration 120` | 74 | **Failed**: five clients gave up after 120 s. No snapshot for 145 s |
| 9101 | `--mounts 2 --fault-kind crash_point --fault-kind kill_children` | 34 | **Failed**: seven clients gave up, and two session jobs never had a write acknowledged. No snapshot for 159 s |
| 9102 | `--mounts 2 --jobs 8 --rows-per-second 4000 --fault-kind crash_point` | 32 | No violation |
| 9103 | The same, with the new load 15 times as frequent | 36 | No violation; at least 7 staged loads and 2 forks |

The failed rounds had no wrong answer and lost no write. A recovery took up to 10 s, so terms ended faster than a seal completed ([history-checker.md](history-checker.md#long-write-gaps)).
Statements wait for a term's first seal, which took about 60 s after the last failover. Neither round was repeated, and nothing was changed for them: the two lighter rounds only test the new operation.
