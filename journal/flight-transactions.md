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
| Return the id in the `authorization` response header, which the driver echoes | Chosen. It is stateless, survives reconnects and forwarding, and replaced the per-connection transaction list |

The same silent reconnect is why a SQL `BEGIN` must end in its own request.

**Cancellation.** tonic turns a client's `RST_STREAM(CANCEL)` on a request stream into a normal end of stream
(`codec/decode.rs`), which would commit part of a load. The front end replaces body errors by their text before tonic sees them.
