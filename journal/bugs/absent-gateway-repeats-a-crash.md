# A gateway that was down during an engine crash repeats that crash

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_absent_gateway_repeats_a_crash.py`
- Known issue: If a gateway was down from an engine crash until it takes over, the refused statement crashes its engine once more. Stop the job that sends the statement.

## Symptom

With the standby down, a statement crashed the engine and was then refused. That gateway was killed and the other started. The statement crashed its engine too, although the manual promises a refusal for 10 minutes.

## Cause

A gateway has crash records only from its own disk, and from the active gateway while it stands by. This remains after [an earlier fix](quarantine-misses-repeated-crashes.md).

## Fix

None was built. No running gateway has the record, so it would have to be in the metadata nodes or the log. The crashed term's log is closed before the crash is known, and a Raft command is a new stored format,
which a rolling upgrade must hold back until every metadata node has it. [Both were rejected](../crashing-statements.md) for state whose loss costs one failover and no data.

## Cost

None.
