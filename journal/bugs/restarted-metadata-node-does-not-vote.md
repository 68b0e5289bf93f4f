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

Not attempted yet. Suggested: trust a directory after a clean shutdown.

## Cost

Not measured.
