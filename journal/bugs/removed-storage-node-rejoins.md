# A removed or replaced storage node rejoins when systemd restarts it

- Id: writes-21
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the storage nodes
- Test: `tests/regressions/test_removed_storage_node_rejoins.py`

## Symptom

After `node remove`, the shipped unit restarted the process, which became a member again and took pages back. Erasing the retired disks then lost the database. A replaced node that returned and its successor evicted each other without end.

## Cause

Registration took any unknown name for a new node, and any known name for a restart.

## Fix

A new directory holds the file `unregistered` until its first registration. A directory without it, which includes every directory of 0.3.0, registers only if the cluster lists its name and no process answers under that name at another address.
No Raft command changed, so a removal can still commit between the check and the registration. The node notices its new id, drains itself and exits; that race has no test.

Storing the node's id in the directory was the first plan. It would have needed a write to the possibly full disks of 0.3.0 at the upgrade, and it seemed to decide no further case. That was wrong for a replaced node: see [replaced-node-returns-while-its-successor-restarts](replaced-node-returns-while-its-successor-restarts.md).

## Cost

Format: one empty file, which 0.3.0 ignores. A start takes one more read of the cluster view. A removed node needs an empty directory to return.
