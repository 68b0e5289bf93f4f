# Keeping P3 when a seal is slow

## Problem

With 900,000 rows/s offered to an 8-core gateway, a seal applied 1 GiB of appends in 5 to 7 s and checkpointed them in 6 to 7.5 s.
With a publication delay of 2 s, two snapshots appeared 15.7 and 16.2 s after their cut. The only backpressure was a fixed number
of bytes. An `UPDATE` of a very large table, or a gateway that suddenly loses its cores, can do the same without any backlog.

## Options

| Option | Outcome |
| --- | --- |
| A smaller fixed backlog | Not built. The right size differs by a factor of 2 between our own machines, and statements are not covered |
| Predict the checkpoint from the WAL's size | Not built. A fixed cost, such as the index of a keyed table, looks like a cost for each byte, and would slow appends that are not the cause. A prediction is also no guarantee |
| Publish with the WAL when time is short | Not built. Every reader would replay 200 MB or more, and the checkpoint is still due |
| **Apply before the cut** | Kept. The snapshot then also holds the appends of that time |
| **Let the backlog limit follow the seal's duration**, with a minimum | Kept. It keeps the interval near 10 s under overload |
| **Cut again when the cut is too old; suspend appends for the third cut** | Kept. It makes the bound independent of any estimate |

Cutting again delays the writes of the first cut further. After a long statement that is a gain, because the second checkpoint is
short. On a gateway that is slow throughout it is a loss: see the last row below. The promise was given priority.

## Results

An 8-core gateway and 12 storage nodes on separate machines, 0.5 s of publication delay, one run each. All snapshots were checked.

| Load | Apply before the cut / after it / checkpoint, s | Longest interval, s | Longest seal-to-visible, s |
| --- | --- | --- | --- |
| 150,000 rows/s | 0.8 to 1.1 / 0.2 to 0.4 / 1.2 to 2.1 | 11.1 | 3.0 |
| 600,000 rows/s | 1.8 to 2.5 / 1.0 to 1.6 / 3.4 to 4.1 | 11.3 | 5.7 |
| 1,200,000 offered, 695,000 taken | 2.5 to 4.5 / 1.6 to 3.7 / 3.4 to 5.9 | 13.1 | 9.0 |
| 150,000 rows/s, link at 300 Mbit/s for 50 s | One repeated cut, because of the upload | 24.7 | 12.2 |
| 150,000 rows/s, half a core for 60 s | Cuts of 16.9 and 23.8 s, then a third | 84.9 | 4.5 |

By itself, applying before the cut takes the first figure of each row out of the time after the cut, and leaves the second: about
0.6 s less at the target load. No cut was repeated under overload, so there the first two changes suffice. They were not timed apart.

## Fewer repeated cuts

A fixed margin of 2.5 s cut a 13 s checkpoint three times, although it would have been visible after 13.5 s. The margin is now twice the previous commit's
duration, from 1 to 4 s. An old cut that no write follows is published too, since it holds every acknowledged write.
