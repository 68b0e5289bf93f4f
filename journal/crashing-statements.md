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
