# After a timed-out begin or commit, ADBC's ingests are lost or stored wrongly

- Id: writes-29
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_ingest_after_timed_out_begin_or_commit.py`

## Symptom

After the begin's timeout, the driver reports autocommit, the ingest is acknowledged, and its row is never stored. After the commit's timeout, an ingest that the job rolls back is stored.

## Cause

Inferred: ADBC sends no transaction id with an ingest. In the first case it joins the transaction that the gateway began; in the second the driver never sends its next begin.

## Fix

gRPC resets the stream of a call that times out or is cancelled, before its next call. hyper drops that frame if the reply was complete, so `DeliveryTracker` counts the resets of each connection's newest stream.
The gateway that has the connection adds the count to each request as a header, so it also passes a standby. An ingest with an outdated `authorization` header is refused if the count has changed since the begin or the commit.

A rule by the call's deadline was rejected on paper: the driver also loses 1 header update in 100 without a fault, so it would refuse periodic jobs that are idle for longer than their timeout. It would also miss cancellations.

Not covered: an HTTP/2 proxy does not pass on the reset of a stream whose reply it has received, and a standby of 0.3.0 adds no count.

## Cost

One request header between gateways, which 0.3.0 ignores. Not measured.
