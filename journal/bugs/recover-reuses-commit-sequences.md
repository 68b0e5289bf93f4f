# After `log_lost`, `recover` gives new writes the commit sequences of lost ones

- Id: new
- Section: writes
- Rank: 3
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_recover_reuses_commit_sequences.py`

## Symptom

One storage node was down during 20 inserts, and the other two then lost their disks. The last insert had commit sequence 24, and the first one after `recover` had 6 or 7. If the third node has every record, the sequence increases. Release 0.3.0 does the same.

## Cause

The halt's end is the end of the readable records (crates/gateway/src/term/halt.rs:190), and the replacement continues from it (crates/gateway/src/term/replacement.rs:164). The true end of an open segment is unknown once two replicas are lost.

## Fix

The snapshot of a recovery takes the next multiple of 2^40, by the fix of [dropped-write-is-reported-as-visible](dropped-write-is-reported-as-visible.md).

## Cost

Commit sequences exceed 32 bits after a `recover`.
