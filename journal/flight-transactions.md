# Transactions over Flight SQL with the stock ADBC driver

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

One window remains: the connection must break, and another gateway must accept the ingest, between the end of
`BeginTransaction` and the driver's goroutine running. Closing it would mean failing the first ingest of every autocommit
client after each failover. The real fix is for the driver to send `transaction_id`.

The same silent reconnect is why a SQL `BEGIN` must end in its own request.

**Cancellation.** tonic turns a client's `RST_STREAM(CANCEL)` on a request stream into a normal end of stream
(`codec/decode.rs`), which would commit part of a load. The front end replaces body errors by their text before tonic sees them.
