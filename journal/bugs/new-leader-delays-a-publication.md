# A leader that is elected during a slow seal can delay its publication, if the gateway's clock is ahead

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: none
- Known issue: If the metadata leader changes during a slow seal, or the gateway runs 0.3.0, and the gateway's clock is ahead, a publication can wait up to `readiness_timeout` too long for a blocked reader. Keep the clocks synchronized.

## Symptom

Not reproduced: this is the limit that the earlier fix states. It has no test, which would have to complete an election within a seal.

## Cause

Such a leader lacks the earlier reports of the seal, so it takes the seal's age from the two wall clocks. This remains after [an earlier fix](clock-offset-delays-publication.md).

## Fix

Not attempted.

## Cost

None.
