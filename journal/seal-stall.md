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

Not tried: parallel writes to the volume, reopening more often, merging tails in tiers, and a smaller block size.
The checkpoint's floor is 1.15 µs for each row on one core ([checkpoints and vacuum](checkpoints-and-vacuum.md)).
