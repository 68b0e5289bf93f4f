# After `from_arrow` of a dataset or a stream, a connection refuses all concurrent calls

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_from_arrow_refuses_later_concurrent_calls.py`

## Symptom

The relation has been read and dropped. Of 40 plain INSERTs from four threads, 39 then raise `ResourceInUseException`, without an effect. All 40 are stored after `from_arrow` of a `pyarrow.Table`. Release 0.3.0 stored them in one run and made the driver panic in another, so this use was never safe there.

## Cause

[The fix for streams that query their connection](stream-that-queries-its-connection-deadlocks.md) sets `Router.has_stream_relation` in `Connection._create_local_relation`, and nothing resets it. That fix records this as a cost.

## Fix

The router keeps a weak set of the local relations that read a stream. A statement that scans one, also through a derived relation, counts as reading a stream, like one that scans a registered stream. The connection's next call resets that.

## Cost

None.
