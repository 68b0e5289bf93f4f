# One failed statement fills the storage disks for good

- Id: availability-2
- Section: availability
- Rank: 1
- Status: fixed
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_large_write_fills_disks_for_good.py`

## Symptom

A `CREATE TABLE AS` that exceeded the free space failed, but its pages stayed. Every later write and `DROP TABLE` was refused, also after a restart of the gateways.

## Cause

Only a seal settles pages, and a seal waits for every page that the gateway has started, which the full disks refuse. It also needs space of its own.

## Fix

The gateway now stops large writes before the disks are full (`volume/space.rs`). It polls the storage nodes each second, and subtracts the bytes that the engine has written since. Inside the reserve it refuses the steps of staged loads, and rolls back a writing transaction once the engine has written 16 MiB since it began. The next seals truncate the file and free the pages.

Two cures for the full state were rejected on reading. Abandoning the pending pages is unsafe, because logged captures and the engine's file already name them, and the volume cannot tell a free block from a used one. Ending the term breaks the promise that full disks end none, and the next term's seal would need more than the nodes' reserve.

So a cluster that 0.3.0 has already filled, or whose disks something else fills, still needs space from outside, as the runbook says.

## Cost

Up to 2 GiB of each storage node is not available to large writes. Inside that reserve, a small write can be rolled back because others wrote 16 MiB during its transaction. The active gateway sends one small request to each storage node each second. Speed was not measured.
