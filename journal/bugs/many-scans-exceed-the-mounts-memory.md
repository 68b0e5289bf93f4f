# Many concurrent scans exceed a mount's memory bound

- Id: availability-41
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that tested overload and resource limits
- Test: `tests/regressions/test_many_scans_exceed_the_mounts_memory.py`
- Known issue: With hundreds of concurrent cold scans, a mount's memory can be over 30% above `--memory-cache-size`, not within 15%. Leave headroom on its host.

## Symptom

With 300 threads that read a snapshot of 1.3 GB with direct I/O, a mount with a cache of 512 MiB stayed over 30% above it.
The test later stayed within the bound in a full CI run, with no fix of the mount's memory. So its expected failure is not strict.
An attempt to force it paused all storage nodes for 0.5 s of every 1.5 s. Against a bound of 589 MiB, the peaks on a nearly idle machine were 602 and 1,306 MiB with the pauses, and 583 and 561 MiB without. On an overloaded one, with an earlier build, they were 830 and 847, and 1,259 and 1,196 MiB. A margin of 13 MiB is too small for a strict mark.

## Cause

Inferred: the pages in flight are outside the cache's budget, and crates/mount/src/memory.rs corrects the budget only now and then.

## Fix

Not attempted yet. Suggested: charge fetches to the budget.

## Cost

Not measured.
