# With two of three metadata nodes up, a restarted one does not vote

- Id: availability-33
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that reproduced the admitted limits
- Test: `tests/regressions/test_restarted_metadata_node_does_not_vote.py`
- Known issue: If one metadata node is down and another restarts, there is no leader until the third returns, so seals and `latest` stop. Restart a metadata node only while both others are up.

## Symptom

With one node killed and another restarted with its intact disk, no seal succeeded within 60 s.

## Cause

A restarted node waits for both peers before it votes.

## Fix

No safe fix exists within I8, which lets any node restart with an old disk. Take the nodes A, B and C, and two histories:

1. B shuts down cleanly, A dies, and B restarts. Nothing was committed meanwhile.
2. B shuts down cleanly, and its disk is copied. B restarts. While C is cut off, A and B commit a seal. A dies, and B restarts from the copy.

B's disk and C's state are the same in both, and A is silent. Any rule that lets B and C elect a leader in the first does so in the second, where it loses an acknowledged commit with only one rolled-back disk.
A marker of a clean shutdown is part of the copy. So is a token that B leaves with C at its shutdown, unless B revokes it at each start; but then B could not start while C is down, which is the same outage.
Only state outside the disk, such as a hardware counter or the operator's word, tells the two apart. That is a new feature. Five metadata nodes tolerate this case today.

## Cost

Not measured.
