# After a timed-out begin or commit, ADBC's ingests are lost or stored wrongly

- Id: writes-29
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_ingest_after_timed_out_begin_or_commit.py`
- Known issue: With stock ADBC, an ingest after `set_autocommit(False)` timed out is acknowledged but never committed, and one after `commit()` timed out is committed at once. Open a new connection after either error.

## Symptom

After the begin's timeout, the driver reports autocommit, the ingest is acknowledged, and its row is never stored. After the commit's timeout, an ingest that the job rolls back is stored.

## Cause

Inferred: ADBC sends no transaction id with an ingest. In the first case it joins the transaction that the gateway began; in the second the driver never sends its next begin.

## Fix

Not attempted yet. Refuse an ingest with an outdated header if the begin's or commit's call was cancelled or passed its deadline.

## Cost

Not measured.
