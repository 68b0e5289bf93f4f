# Storage nodes that were moved by copying their directories return with the originals, and acknowledged rows are lost

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of dropped indexes and replaced storage nodes
- Test: `tests/regressions/test_copied_storage_directory_returns.py`

## Symptom

Each of three storage nodes is stopped, and a copy of its directory starts at another address. The original is refused while the copy runs, but with exit status 1, so its unit goes on restarting it.
Then the gateways and the copies restart, and the originals register first. All 100 unsealed rows were gone, and `status` listed no problem. If the originals stay down, the rows survive.
The manual describes only a move with an empty directory. 0.3.0 loses the rows too.

## Cause

A variant of [replaced-node-returns-while-its-successor-restarts](replaced-node-returns-while-its-successor-restarts.md). The copy has the same `member-ID` file, so both directories pass the comparison in `register_known_node` (`crates/storage/src/membership.rs:74`).

## Fix

A directory now stores the whole boot id of each start (`member-<boot id>`) before it registers, and drops the earlier one after the reply. So a copy and its original differ from the first registration of either,
and the one that lacks the view's boot id exits with status 3 at any other address. This replaces the directory id in the high bits of the boot id, which a copy shared for ever.
A copy that meets its running original is stale, and is refused for good too.

A directory that only 0.3.0 has run still has no such file, and takes its name back once if its successor is down.

## Cost

One empty file and two syncs of the directory for each start; not measured. A boot id has 64 random bits again.
