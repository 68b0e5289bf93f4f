# Storage nodes that were moved by copying their directories return with the originals, and acknowledged rows are lost

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of dropped indexes and replaced storage nodes
- Test: `tests/regressions/test_copied_storage_directory_returns.py`
- Known issue: If you move storage nodes by copying their directories, the originals can take their names back while the copies restart, and unsealed writes are lost. Disable the old units, or start the new nodes with empty directories.

## Symptom

Each of three storage nodes is stopped, and a copy of its directory starts at another address. The original is refused while the copy runs, but with exit status 1, so its unit goes on restarting it.
Then the gateways and the copies restart, and the originals register first. All 100 unsealed rows were gone, and `status` listed no problem. If the originals stay down, the rows survive.
The manual describes only a move with an empty directory. 0.3.0 loses the rows too.

## Cause

A variant of [replaced-node-returns-while-its-successor-restarts](replaced-node-returns-while-its-successor-restarts.md). The copy has the same `member-ID` file, so both directories pass the comparison in `register_known_node` (`crates/storage/src/membership.rs:74`).

## Fix

Not attempted yet. Give a directory a new id when it registers at another address, and keep the old id valid only until that registration is confirmed. A smaller step: when another process answers under its name, the refused directory replaces its id with a new one and exits with status 3.

## Cost

Not measured.
