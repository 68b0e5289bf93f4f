# Statements that crash the engine

## Problem

A crash gives "outcome unknown", which clients retry. One `DELETE` caused 209 failovers in a minute.

## Options

| Option | Result |
| --- | --- |
| Bound the retries in the clients | Kept (8 ended terms), but not enough: stock drivers and schedulers retry by themselves |
| Record the statement in the log | Not built. The term's log is closed when the engine exits, and seals trim it |
| Record it in Raft | Not built. It needs a stored format, for state whose loss costs one failover |
| **Keep it in memory, and let each standby copy it from the active gateway** | Chosen |

A statement is refused at once if DuckDB blamed it, or if it was the only one in the engine at a fault signal. Otherwise it takes three crashes, because
SIGKILL may come from an operator. The parameters are part of its identity, so a busy job's prepared upsert is not refused for another's crashes.
Ingests are not tracked: they share their engine call with acknowledged appends, which must never be refused.

## Under load

The first test had no other writer. With the history checker's jobs beside them, 8 crashing statements ended 20 terms, and two innocent statements were refused for 10 minutes.
DuckDB marks the instance invalid before it returns the culprit's error, so another call failed first and ended the term, and every running statement became a suspect.
The applies that failed also counted as rejections, of which three at one recovery point halt a gateway.

A call that fails only because of the invalidation now waits up to 1 s in the engine for the culprit's reply, and a crash that DuckDB blames on a statement is no rejection.
Beside four writers, 8 crashing statements now end 8 terms. After a fault signal there is no reply, so the suspects are still all running statements.

## In the query service

Two tests failed on loaded machines, because a crash had more suspects than the client's statement, or none.

| Cause | Change |
| --- | --- |
| The watchdog's probe was unanswered while the engine died, so the crash was inconclusive | The probe is never a suspect |
| The service waited 1 s for the exit status, and suspects expired after 2 s (from reading, not observed) | The suspects are fixed at the first error, and the wait is 10 s |
| A background fill ran beside the client's statement. Its text changes with each step, so it was never refused, and made every crash inconclusive | A fill is identified by its template, and one crash refuses it. No client waits for it |
| A fill beside a rewritten query made that crash inconclusive too, so the query could crash six engines | A rewrite is blamed if only fills ran beside it, which refuses no client. Each other crash counts against the client's text, so a query crashes at most four |
