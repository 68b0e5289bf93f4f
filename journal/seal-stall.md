# The stall of statements during a seal

## Problem

A seal pauses statements while it applies the backlog and checkpoints. On the freight load (120 tables, 150,000 rows/s) that takes
about 2 s of a 10 s interval, and 0.6 s of a 1 s interval. When a seal outlasts its interval, the next one starts at once, and statements starve.

## Options

`python -m bench writes appends --upsert-rows-per-second 5000 --upsert-batch-rows 1000` on 32 shared cores, two alternated runs for each row:
32 s with 10 s seals, and 15 s with 1 s seals. That is too few upserts for a p99.

| Interval | Change | Upserted rows/s | Slowest upsert, s | Acknowledgment to visible p99, s | WAL bytes uploaded for each row |
| --- | --- | --- | --- | --- | --- |
| 10 s | None | 5,018; 5,017 | 2.8; 2.9 | 12.7; 12.8 | 1.6 |
| 10 s | Apply the backlog before the pause | 5,017; 5,019 | 2.7; 2.6 | 12.9; 12.8 | 70 |
| 1 s | None | 4,445; 3,460 | 1.9; 4.8 | 2.2; 2.4 | |
| 1 s | Statements get half of the time | 4,820; 4,977 | 0.9; 1.1 | 2.8; 3.0 | |
| 0.5 s | None | 3,867; 4,230 | 3.7; 2.6 | 1.8; 1.5 | |
| 0.5 s | A third of the time, on a later build that also publishes earlier | 4,990; 4,315 | 0.9; 2.3 | 1.6; 1.9 | |

**Applying first failed.** It took 0.8 s out of the pause, but the slowest upsert gained only 0.2 s. A statement that commits meanwhile must log
the WAL, which then holds the applied rows; otherwise the checkpoint removes them before they are sent. The gateway sent 42% more bytes.
The commit "Apply a large backlog before a seal pauses statements, and give them half of the time" has the code.

**Statements get a third of the time.** Half costs 0.6 s of freshness at a 1 s interval. A third changes nothing until the pause exceeds two thirds of the interval.
It applies only to periodic seals, only if a transaction began since the previous seal, and adds at most 5 s.

## Intermediate checkpoints

The checkpoint's floor is 1.15 µs for each row on one core ([checkpoints and vacuum](checkpoints-and-vacuum.md)), so only dividing it shortens the pause. While statements run, the gateway
checkpoints the longest queues at 45% and 80% of the interval. The same commit applies a backlog above 8 MiB before the cut instead of 32, and in 24 transactions instead of 8. Those two were not measured by themselves.

The next section compares whole releases, in which this commit is the main change to the pause: the seal's checkpoint takes half as long, snapshots change 48% more page bytes, and the file is 15% larger after 200 s. Runs with
`--intermediate-checkpoints 0` beside the default were inconclusive at a load average of 150 to 220. There a checkpoint took over 3 s, and the schedule omits intermediate ones when their fixed cost exceeds 1 s.

An experimental build had switches for queued block writes, parallel direct writes to the volume, fewer checkpoint threads, glibc's huge pages and postponed tail rewrites. None is in the product, and their
measurements were lost, so they are not known dead ends. Not tried: reopening more often, merging tails in tiers, and a smaller block size.

## Against 0.1.0

One idle 32-core AMD EPYC VM, data in tmpfs, three alternated runs. The new build is "Merge the WAL's updates before a fork replays it". Its `bench/` drove both builds, through `PAGELAYER_BINARY`.
There were no dashboards: one mount's reader checked every new row. No run had a violation. Times are in ms, in the order of the runs.

```sh
python -m bench writes appends --upsert-rows-per-second 5000 --upsert-batch-rows 1000 --duration 201
python -m bench writes appends --upsert-rows-per-second 5000 --upsert-batch-rows 1000 --duration 30 --up-arg=--seal-interval=1s
taskset -c 0-15 python -m bench writes upserts --duration 15 &
taskset -c 16-31 python -m bench statements --rows 1000
```

| 10 s seals | 0.1.0 | New | Ratio of medians |
| --- | --- | --- | --- |
| Upsert p99 (1,005 samples; target 0.5) | 3,781; 2,680; 2,801 | 2,313; 1,728; 1,568 | **0.62** |
| Upsert p90 | 2,551; 1,929; 2,004 | 1,247; 1,087; 1,028 | 0.54 |
| Upsert p50 | 85; 75; 77 | 252; 209; 139 | 2.7 |
| Seal to visible, maximum of 20 (target 0.5 for the p99) | 3,089; 2,552; 2,566 | 1,851; 1,699; 1,443 | **0.66** |
| Seal to visible, p50 | 2,472; 2,177; 2,222 | 1,270; 1,269; 1,206 | 0.57 |
| Acknowledgment to visible, p99 | 13,227; 12,225; 12,347 | 11,304; 11,240; 11,162 | 0.91 |
| Append acknowledgment p99 (p50: 4 in all) | 14; 11; 11 | 12; 11; 11 | 1.0 |
| Apply before the cut, p50 | 943; 732; 743 | 298; 295; 270 | |
| Apply after the cut, p50 | 344; 159; 167 | 89; 90; 79 | |
| The seal's checkpoint, p50 | 1,614; 1,420; 1,480 | 733; 713; 671 | |
| The seal's checkpoint, maximum | 2,159; 1,744; 1,848 | 1,002; 1,036; 976 | |
| Uploaded page bytes for each row | 90; 90; 91 | 134; 136; 134 | 1.48 |
| Bytes that the mount received for each row | 64; 65; 65 | 65; 66; 65 | 1.0 |
| Final file, MiB | 1,780; 1,766; 1,760 | 2,005; 2,032; 2,043 | 1.15 |
| Engine's cores | 1.14; 1.07; 1.08 | 1.34; 1.31; 1.26 | 1.21 |

| 1 s seals | 0.1.0 | New |
| --- | --- | --- |
| Acknowledgment to visible, p99 (target 2,000) | 2,382; 2,287; 2,476 | **2,400; 2,242; 2,078** |
| The same, p90 | 2,073; 2,076; 2,117 | 1,751; 1,741; 1,677 |
| Upserted rows/s (target 5,000) | 4,588; 4,464; 4,031 | **4,217; 4,419; 4,263** |
| Upsert p50, with the client's growing queue | 607; 467; 749 | 1,567; 1,813; 1,839 |
| Seal to visible, p50 | 1,130; 1,149; 1,134 | 666; 667; 688 |
| Seal to visible, maximum | 1,451; 1,484; 1,617 | 1,427; 1,250; 1,054 |
| Both applies, p50 | 181; 184; 183 | 208; 217; 215 |
| Checkpoint, p50 | 437; 427; 449 | 424; 420; 427 |
| Checkpoint, maximum | 752; 787; 1,002 | 804; 880; 791 |
| Bytes that the mount received for each row | 93; 92; 95 | 68; 67; 70 |

Both builds took 150,000 appended rows a second. The gain of 0.46 s in seal to visible is the [publication's](publication-readiness.md): the steps before it did not change.

| Without appends | 0.1.0 | New | Ratio of medians |
| --- | --- | --- | --- |
| Single-row `INSERT` of literals, p50 (target 0.5) | 12.99; 13.29; 12.44 | 3.83; 4.25; 3.89 | 0.30 |
| With parameters | 12.27; 12.55; 12.09 | 3.77; 3.63; 3.43 | 0.30 |
| Into a table with a primary key, which cannot take the append path | 12.75; 12.18; 12.35 | 7.93; 7.85; 8.26 | **0.64** |
| Single-row `INSERT OR REPLACE` (embedded: 5.3 to 6.3) | 18.70; 15.71; 18.11 | 13.89; 15.06; 13.97 | 0.77 |
| Upserts of 10,000 rows, rows/s (target: no slower) | 96,634; 93,774; 93,697 | 90,463; 88,238; 89,821 | **0.96** |
| The same relative to embedded DuckDB | 0.85; 0.78; 0.84 | 0.80; 0.82; 0.75 | |

Embedded DuckDB inserts a row in 0.8 to 1.2 ms. An upsert through a staging table takes 4 to 9 ms longer than on 0.1.0. On the shared machine the difference was 5 to 6 ms at 500, 1,000 and 10,000 rows,
so it is a fixed cost of the two calls. The ingest described the temporary table that it replaces, and analyzed its `DROP`: 23 ms against 12 to 13 on 0.1.0. Without that, both take 9 to 13 ms.
Three alternated runs of `writes upserts --duration 15` on 8 cores, with other work on the others, then gave 110,951, 98,944 and 103,574 rows/s, and 0.1.0 98,224, 99,888 and 82,616.

### Profile and roofline of the misses

0.1.0's checkpoint takes 0.44 s for 1 s of rows and 1.48 s for 10 s. That is a fixed 0.32 s for 120 tables, which DuckDB handles in turn, and 0.12 s for each second of rows.

- **Upserts, 10 s.** The target is 1.4 s. The seal's pause is 1.1 s at the median, and the slowest steps add up to 1.7 to 1.8 s. With unlimited intermediate checkpoints it would approach the 0.63 s of a 1 s seal,
  and the page bytes that seal's 290 for each row. Each checkpoint repeats the fixed cost, and the median upsert already waits for a pause or for the queue behind one.
- **Seal to visible, 10 s.** The target is 1.28 s, which the median meets and the slowest seal does not. The median is 0.09 s of apply, 0.71 s of checkpoint and, by subtraction, 0.46 s until the publication, in which
  the mount fetches about 100 MB. A host that reads fewer columns waits less. The floor with stock DuckDB is about 0.67 s, as with 1 s seals.
- **Freshness, 1 s.** The interval and a median seal add up to 1.67 s, so the target leaves 0.33 s for variation. Each run had a checkpoint of 0.8 to 0.9 s, and in 30 s one such seal sets the p99. Why those take twice as long was not found.
- **Upsert rate, 1 s.** The pause takes 0.64 s of each second. On the shared machine an upsert of 1,000 rows takes about 70 ms, of which embedded DuckDB needs 46, so one client's five need 0.35 s. Together that is the whole second.
  A batch of 10,000 rows takes 110 ms, so larger batches should fit; that was not run on the idle machine. The earlier cut adds a second apply to each seal, which costs statements 30 ms.

`perf` on the engine with 1 s seals, on the overloaded shared machine: libduckdb 53%, the kernel 30%, libc 14% and the engine's own code 2%. By symbol: thread wake-ups and task queues 19%, page faults 10%, FSST 9%,
`malloc` 8% and numeric compression 4%.

**A wrong choice of batch.** Batches of 500 rows would give 1,000 samples in half the time. But one takes as long as 1,000 rows do, so the client was 70% busy and never drained its queue between pauses.

## Separate machines

[The target load](target-load.md) has the method: an eight-core gateway and 41 to 56 GB. Each figure is one run, and was not alternated with 0.1.0, whose [figures](measurements-0.1.0.md#the-target-load) are from other VMs.
The loads differ too: the new runs upsert 2,500 rows at a time instead of 10,000, and the first adds dbt builds. Times are in seconds.

| | New | 0.1.0 | Target |
| --- | --- | --- | --- |
| Upsert p50; p90; maximum, on 60 hosts (new p99: **4.8**) | 0.7; 3.2; 5.6 | 0.5; 4.1; 6.1 | Half of the p99 |
| The same without dbt builds and the backfill | 1.0; 2.7; 5.1 | | |
| Seal to visible, p50; maximum | 4.7; **12.8** | 3.0; 4.9 | Half of the p99 |
| Acknowledgment to visible with 2 s seals, p50; p99, on 15 hosts | 5.7; **9.3** | | 5 |
| Stock refresh p99 beside a load of 20 million rows and an update of 30 million each minute, on 15 hosts | 0.805 for a floor of 0.596: 1.35 | 2.8 times the floor, with smaller writes | 1.5 |

**A snapshot appears later than on 0.1.0.** The median checkpoint takes 2.3 s here, three times as long as on the idle 32-core machine. By subtraction, the publication then waits about 2 s for the hosts,
where 0.1.0 waited a fixed time. Five forked seals during dbt builds took 10 to 12 s, and make the tail.

With 2 s seals the checkpoint still takes 1.8 s, so nearly all of it is fixed cost. With the statements' third of the time, seals came every 3.3 s, and took 4.1 s to become visible at the median.
One such interval and one checkpoint already exceed 5 s, so the target needs a cheaper checkpoint. What makes up that fixed cost was not profiled. Embedded DuckDB spends 35 µs on each old row group,
which explains only about 0.4 s for the 10,000 row groups of 56 GB. Above a fixed cost of 1 s the gateway also omits intermediate checkpoints, which would explain why upserts gain so little here.

## 300,000 row groups

`python -m bench partitions DIRECTORY ingest --layout plain --duration 80`. The shared machine's load average varied between 20 and 220 within minutes, so both builds ran at the same time instead of in turn.

**The first comparison showed a regression.** Checkpoints were equal, but a publication now waits for the mount, which parsed the table's metadata of both snapshots to find the changed columns.
It now skips their byte-identical prefix. One run of 45 s each, at a load average of about 100; the first two ran together:

| Seconds | 0.1.0 | Parsing everything | Skipping the prefix |
| --- | --- | --- | --- |
| Checkpoint, median of five | 2.5 | 2.6 | 2.5 |
| The mount's comparison, mean | | 1.11 | 0.36 |
| The mount's whole prefetch, mean | 0.29 | 1.81 | 1.23 |
| Seal to visible | 3.0 to 5.1 | 4.2 to 5.4 | 3.3 to 6.1 |

Another 0.8 s goes to fetching the changed metadata pages. A table whose first row groups change, as after a deletion of old rows, is still parsed in full.

Three pairs with the prefix skipped, at a load average of 135 to 190:

| Seconds | 0.1.0 | New |
| --- | --- | --- |
| Plain: mean checkpoint | 4.95; 4.31; 5.36 | 4.22; 3.74; 5.08 |
| Plain: slowest seal to visible | 9.9; 10.9; 9.5 | **12.2; 12.2; 12.2** |
| Partitioned: mean checkpoint | 2.03; 1.96; 2.70 | 1.91; 2.17; 2.92 |
| Partitioned: slowest seal to visible | 3.6; 3.9; 4.3 | 3.1; 3.7; 4.3 |

So the seal itself is no slower, but a plain table's snapshot appears later. On the overloaded machine the wait for the mount ran to its limit, 12 s after the cut; 0.1.0 published after 0.5 s, whether or not the mount was ready.

## Cold scans

`python -m bench scans --rows 12000000 --cores 2 8 --queries four_columns all_columns`, three alternated runs of three scans, at a load average of 120 to 215. Median and range in seconds.
The ranges overlap, so these runs show no change, and could not show one below about 20%.

| Scan | 0.1.0 | New | The mount's CPU seconds, 0.1.0 and new |
| --- | --- | --- | --- |
| Four columns, 2 cores | 2.1 (1.4 to 4.1) | 1.8 (1.5 to 3.0) | 1.11, 1.09 |
| Four columns, 8 cores | 1.1 (1.0 to 1.6) | 1.2 (0.6 to 1.6) | 0.91, 0.95 |
| All columns, 2 cores | 8.4 (5.7 to 9.5) | 7.0 (5.7 to 8.5) | 3.84, 3.63 |
| All columns, 8 cores | 4.3 (2.6 to 5.1) | 4.9 (1.8 to 5.8) | 3.46, 3.40 |

Repeated with `--cores 2` on 8 cores that had no other work. Each figure is one run's median, in seconds:

| Scan | 0.1.0 | New |
| --- | --- | --- |
| Four columns | 0.80; 0.88; 0.87 | 1.05; 0.82; 0.83 |
| All columns | 3.33; 3.09; 2.61 | 3.21; 2.68; 3.07 |
