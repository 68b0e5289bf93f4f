# An Arrow result that fails late looks complete

- Id: answers-10
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the system against its libraries' contracts
- Test: `tests/regressions/test_failed_arrow_result_looks_complete.py`

## Symptom

Over HTTP/1.0, a query that failed at its last row returned a valid Arrow stream of 7 of its 8 million rows, and no error. Over HTTP/1.1 the received bytes were a valid stream too, which matters in a pipe.

## Cause

A late error only aborted the body, and an Arrow stream may end between two messages.

## Fix

Each chunk ends with the four bytes that start the next message, so the stream is invalid wherever it stops.
Sending an invalid message on an error would miss a killed server, a revocation and a standby's lost gateway. Holding back each chunk's last byte would delay every batch until the next.

## Cost

None: a complete result has the same bytes.
