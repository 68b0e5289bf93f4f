# An innocent statement is refused for 10 minutes

- Id: availability-27
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that reproduced the admitted limits
- Test: `tests/regressions/test_innocent_statement_is_quarantined.py`
- Known issue: A slow statement that was running each time another client crashed the engine is refused for 10 minutes as "has crashed the engine". Change its text, or wait.

## Symptom

One token ended a service's engine three times with different texts. Another token's slow query was then refused, and the cause was not. The same happened to a slow script on the gateway.

## Cause

The quarantine counts every running statement as a suspect.

## Fix

Partly fixed. On a gateway, a call that began after the crash was a suspect, and so was each call beside a blamed ingest or apply. After three crashing ingests, `SELECT 1` was refused, which failed a CI run: three of six clusters showed it within 30 crashes. Neither kind of call is a suspect now (`call_is_no_suspect_after_a_fatal_error_or_beside_a_blamed_apply`).
A first guess, that another test's mount namespace had kept the FUSE connection alive, was wrong.

Open: a fault signal or a kill for memory blames nobody. Counting by token would not decide it: the innocent token is present at all three crashes too. DuckDB's threads run the tasks of any statement, so the faulting thread names none.
Not refusing the suspects would let one retried statement end every term. The remaining cure is to run each suspect alone, which needs a new kind of admission on gateways and services, and was not attempted.

The test ends the engine with SIGABRT, since its first trigger, [one-query-exceeds-the-memory-ceiling](one-query-exceeds-the-memory-ceiling.md), no longer does. Not ported: `innocent_statement_is_quarantined_on_gateway`, which takes up to 120 s, and whose trigger is another bug, a growing index that crashes commits.

## Cost

Not measured.
