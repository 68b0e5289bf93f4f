# Transactions over Flight SQL with the stock ADBC driver

sessions.md has since moved what a connection remembers here to a session id.

**Problem.** With autocommit off, ADBC 1.13 sends `CommandStatementIngest` without a transaction id. A test that ingested
and rolled back found both rows committed. A cursor also reuses a prepared statement after `commit()`, and the handle then
names the ended transaction.

**Options.**

| Option | Result |
| --- | --- |
| Trust the message's `transaction_id` alone | Ingest autocommits inside a transaction: a wrong result |
| A connection is a session, and requests without an id join its newest transaction | Built first for prepared statements, and passed. Rejected on paper for ingest: gRPC reconnects silently after a failover, the new connection has no transaction, the ingest commits, `commit()` then fails, and the job's retry duplicates the rows |
| Session cookies | The driver's cookie middleware is off by default |
| Return the id in the `authorization` response header, which the driver echoes | Shipped first, and wrong. It survives reconnects and forwarding, but the history checker found rolled-back rows in 4 of its first 4 rounds. Without any fault, 26 of 3,154 ingests from 8 threads autocommitted. arrow-go runs the header middleware of a streaming call on whichever goroutine sees the stream end first, so the next request can leave before the header has changed |
| The connection's transaction once the connection has seen `BeginTransaction` or `EndTransaction`, and the header until then | Chosen: no ingest of the same test autocommits. Only clients that echo the header get an implicit transaction, so one that multiplexes explicit ids on a connection is unaffected |

## Lost connections

That design left three ways for `rollback()` to leave rows committed:

1. `GetSqlInfo` fails during `connect`. The driver ignores the error, decides that transactions are unsupported, and
   Python's `connect(autocommit=False)` only warns.
2. `GetSqlInfo` succeeds and its `DoGet` fails, with the same result. Reading the driver's source found this one.
3. The connection breaks after `BeginTransaction`, and the ingest carries the header from before it.

| Option | Result |
| --- | --- |
| Tell users to turn the warning into an error | Shipped first. The default stayed wrong |
| Refuse ADBC's user agent unless it echoes the header from `GetSqlInfo` | Covers 1, not 2 |
| Send the first header in the trailers of that `DoGet` | Chosen for 1 and 2: trailers arrive only after the answer. The update is asynchronous, so the reply lists the same endpoint three times. A late update can then cause a refusal, never a commit |
| Let the connection remember that it served the `DoGet` | Rejected at first: a paused gateway serves it after the client's timeout. Added for calls without a deadline; see below |
| For 3, refuse the first ingest on each new gRPC connection | Rejected: it fails autocommit clients after each failover, and after gRPC closes an idle connection |
| Give each client an id in its header, and commit the id as an idempotency key in its first `BeginTransaction` | Chosen. The two clients' ingests are identical bytes, so only durable state can tell them apart. Later transactions need no commit, because `EndTransaction` announces `ended`, which is refused on a new connection |

A fourth way was found in review. A connection outlives its gateway's term, and what it remembered took precedence over the
header. After a failover, a `BeginTransaction` that was forwarded, and a failback, it still said "no transaction", and the ingest
committed. It now counts only in the epoch that recorded it.

Three endpoints were expected to make a wrong refusal a one in a million event, but the delays are not independent: with 100
runnable threads on 16 cores, one healthy connection was refused in five runs of the test suite. A `DoGet` without `grpc-timeout` can
lose its answer only with its connection, or when a standby drops it at a failover. So the connection now remembers such a call,
for that epoch. A client with a fetch timeout still depends on the header.

A client with autocommit on that connects while no gateway answers looks like case 1, and is refused too.

A proxy that answered each ingest with GOAWAY could not reproduce case 3 with the real driver: all 800 ingests failed in
the client, which does not repeat a started stream. The test replays the stale header instead.

The driver's main branch now sends `transaction_id` with an ingest. An id in the message always takes precedence.

**Tickets.** A gateway that wakes after a pause answers `GetFlightInfo`, learns that it was replaced, and forwards the `DoGet`,
which failed with `NOT_FOUND`: 12 of 96 runs of one test. Serving the `DoGet` from the old gateway's session would not cover a killed
gateway. A catalog ticket now holds its command, and a statement's ticket its epoch: 0 of 240 runs.

The same silent reconnect is why a SQL `BEGIN` must end in its own request.

**Cancellation.** tonic turns a client's `RST_STREAM(CANCEL)` on a request stream into a normal end of stream
(`codec/decode.rs`), which would commit part of a load. The front end replaces body errors by their text before tonic sees them.

## The update is lost, not late

A timeout of 1 s once told a late header update from a missed reply, and aborted healthy clients whose first request came later.
With the timeout at zero, 0.5 to 2.4% of 1,200 ingests after a begin, a rollback or a commit were refused, and none of those succeeded in 49 further attempts.
So the driver loses the update for good, and its age is no evidence.

| Option | Result |
| --- | --- |
| Repeat the header in the trailers | The same rate |
| Refuse each outdated header | It would abort 1 in 100 healthy transactions |
| Trust the session on the connection that carried the reply | Wrong behind a proxy whose connection outlives the client's |
| The same, unless that connection has carried another session; there, only after a statement or a header has shown that the reply arrived | Chosen: 0 refusals in 3,600. `GetFlightInfo` repeats a lost update |

A client that ignores an error from a begin or commit can still ingest in the mode that the gateway last saw, if it timed out, or if its proxy's connection has carried no other session.
A `commit()` whose following begin never arrived is also the same as `set_autocommit(True)`. Only a `transaction_id` in the ingest can close these.
