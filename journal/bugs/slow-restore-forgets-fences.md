# A restore forgets the fences if the previous snapshot opens slowly

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that read the code; another one reproduced it
- Test: `tests/regressions/test_restore_forgets_sessions_and_fences.py`

## Symptom

A retry gets `unused`, and the database is restored while engines take longer than `--stall-timeout` to start. The delayed first attempt then commits.

## Cause

`inherit_facts` (crates/gateway/src/sequencer/replacement.rs) took a timeout for a damaged snapshot, and the term served without its fences and session records.

## Fix

The read has no timeout of its own. The start's timeout ends the term, and doubles for the next one. A lost page still fails the read at once, and the snapshot is then skipped.

## Cost

If the previous snapshot's keys are only on storage nodes that are down, no term starts after a restore until one of them returns, or they are replaced.
