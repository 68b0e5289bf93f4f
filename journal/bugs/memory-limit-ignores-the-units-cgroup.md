# The default memory limits ignore systemd's `MemoryMax`

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that read the code against the design
- Test: `tests/regressions/test_memory_limit_ignores_the_units_cgroup.py`

## Symptom

With a limit of 8 GiB on the root control group and 2 GiB on the gateway's own, DuckDB's `memory_limit` is 2 GiB instead of 512 MiB.
The test's control groups are files in a private mount namespace. A real unit, and the kernel's kill, were not tried.

## Cause

`get_memory_bytes` (crates/engine-client/src/launcher.rs) reads only the limit at the root of /sys/fs/cgroup, which is the process's own only in a container. The query service's default uses it too.

## Fix

`get_memory_bytes` finds the process's control group in /proc/self/cgroup, for both versions, and takes the lowest limit of it and its ancestors.

## Cost

Under a unit with `MemoryMax`, the default limits are lower than before.
