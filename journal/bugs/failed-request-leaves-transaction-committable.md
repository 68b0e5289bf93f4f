# A transaction can commit after one of its requests has failed

- Id: writes-14
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_failed_request_leaves_transaction_committable.py`

## Symptom

With autocommit off, a DELETE was committed although the ingest or statement after it had failed.

## Cause

Only errors inside `run_in_transaction` failed the transaction. An upload, a Prepare and the splitting of a script fail before it. The ADBC driver also never ends an upload whose source has raised, so the gateway sees no error at all.

## Fix

The Flight front end brackets each statement, Prepare and upload of a transaction. An error fails the transaction, and so does a commit while a request is unfinished.

That alone still failed the original script: an upload starts only after the client has confirmed its early headers, so the commit overtook it. An action now waits until the earlier uploads of its connection have started (`rpc/src/http/upload_order.rs`).
A proxy that spreads one client's calls over several connections can still reorder them.

`test_an_error_while_preparing_leaves_a_transaction_open` asserted the bug: embedded DuckDB 2.0.1 stores nothing after such an error. It now asserts that the commit fails, and that no row is stored.

## Cost

A client that went on after a failed Prepare must now roll back. Speed: not measured.
