# Many concurrent scans exceed a mount's memory bound

- Id: availability-41
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_many_scans_exceed_the_mounts_memory.py`

## Symptom

With 300 threads that read a snapshot of 1.3 GB with direct I/O, a mount with a cache of 512 MiB stayed over 30% above it.
The test later stayed within the bound in a full CI run, with no fix of the mount's memory. So its expected failure is not strict.
An attempt to force it paused all storage nodes for 0.5 s of every 1.5 s. Against a bound of 589 MiB, the peaks on a nearly idle machine were 602 and 1,306 MiB with the pauses, and 583 and 561 MiB without. On an overloaded one, with an earlier build, they were 830 and 847, and 1,259 and 1,196 MiB. A margin of 13 MiB is too small for a strict mark.

## Cause

Inferred: the pages in flight are outside the cache's budget, and crates/mount/src/memory.rs corrects the budget only now and then.

## Fix

Readers' misses are limited to one for each 16 MiB of the cache, and at least 32. A miss that takes over 2 s gives its permit up, so that an unavailable page stalls no other.
Misses also make the mount correct its budget as soon as it has grown by 1/64 of it, instead of every 2 s.

| Build | Peaks in MiB, against a bound of 589, with a load average above 100 on 32 cores |
| --- | --- |
| Before | 993 |
| The limit alone | 624 |
| With a check every 50 ms for growth by 1/24 | 592, 597, 590 |
| With a check after misses for growth by 1/64 | 581, 582, 582, 571 |
| The same, with an allowance for other memory of 1/120 instead of 1/24 | 560, 553, 554, 566, 558 |

## Cost

The cache holds up to 3% fewer pages. Cold scans beyond that number queue, and the heap is trimmed more often while it grows. Speed was not measured.
