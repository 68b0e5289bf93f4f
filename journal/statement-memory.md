# Memory on the statement path

## Problem

DuckDB has one memory limit for all connections, no accounting by connection, and fails whichever allocates next. Two scripts that
aggregate an endless `list()`, repeated for a minute under a limit of 256 to 512 MiB, had three effects on other work:

- Upserts of other tables failed with DuckDB's out-of-memory error.
- A seal's own insert failed, which ended the term.
- A checkpoint failed, which invalidates the database.

## Options

| Option | Result |
| --- | --- |
| Admit statements by an estimate of their memory | Rejected on paper: the plan's cardinalities say nothing about a runaway query |
| `operator_memory_limit` for each connection | Rejected from the source: it only tells operators when to spill, and those that cannot spill ignore it |
| Cancel the oldest statement when another runs out of memory | Rejected on paper: the statement that fails may be the careless one, and would then cancel a healthy job |
| **Move queries to engines of their own** | Chosen. It is the only real partition of memory, and the mechanism existed for `CREATE TABLE AS` |
| **Run a statement again that has failed cheaply** | Chosen. A growing query fails within milliseconds of its victim, and frees everything |
| **Double the limit during a seal beside open transactions** | Chosen. A checkpoint cannot be repeated |

A `SELECT` moves when a seal finds it 10 s old. It then also stops forcing forks. Moving it at 750 ms, as a write's query does, would add a seal
and a cold engine to a fifth of the queries that take 2 s. It streams from the second engine, so names and types need no restoring, and it never moves once the client has rows.

A statement that runs out of memory beside long transactions moves itself if it can, and otherwise moves them. Scripts, explicit transactions and
sessions with state cannot move: if only those are involved, the error counts them and names `statement list`.

## What remains

With all three, the same load for 100 s ended no term, and one of 157 upserts failed while it was planned. Planning is now repeated too.
A checkpoint can still fail, which costs one failover and no data: a statement that passes the limit during one seal keeps the doubled limit for as long as it lives,
and may reach that during the same seal or a later one.

## Found on the way

- A moved query waited for the next periodic seal, which only a restart by a seal guarantees. It now requests one.
- The first seal after an import can be overtaken: the query then read the imported WAL, whose update to -0.0 a read-only engine skips. It now waits for a snapshot without a WAL.
- A view can take any time to bind, because a macro in a table function's argument can be replaced later. Each term's first checkpoint bound all views with writes paused.
  A view now gets 1 s, a checkpoint spends 1 s and leaves the rest to the next, and a statement can be interrupted between views.

## Later: the engine owns the limit

The gateway's `SET memory_limit` became one of several reserves inside the engine, because indexes needed others: see
[bugs/growing-index-halts-the-database.md](bugs/growing-index-halts-the-database.md).
