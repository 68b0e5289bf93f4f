# A gateway halts on old failures although another gateway has served since

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that read the code; another one reproduced it
- Test: `tests/regressions/test_halt_outlives_another_gateways_term.py`

## Symptom

A gateway halts for a cause on its own host, and is paused. The other one takes over, acknowledges a write, and is killed before a seal. The first gateway resumes, and halts again without trying.
`recover` would then drop acknowledged writes needlessly. From reading, after rejected appends it would also save appends that the table holds, so loading them would store them twice.

## Cause

`FailureHistory` (crates/gateway/src/term/halt.rs) was reset only by a new recovery point.

## Fix

A halt is given up if the log has a segment of a later epoch than this gateway's last term. The gateway then tries as often as at first.

## Cost

A cause that all gateways share takes up to three more terms to halt again, or ten if the engine is killed.
