# A backup that a prune restarts counts as the newest, so the next prune deletes newer data

- Id: writes-27
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_restarted_backup_counts_as_newest.py`

## Symptom

A slow backup of snapshot 3 started again after a prune, and got a name after that of the backup of snapshot 4. `prune --keep-last 1` then deleted the newer data.

## Cause

Each attempt kept the pinned snapshot, but took a new name after all others.

## Fix

A further attempt takes the time in the previous attempt's name, plus a microsecond. `test_paused_backup_survives_a_prune_after_the_store_clock_jumps_forward` asserted the wrong order, and now asserts the right one.

## Cost

None.
