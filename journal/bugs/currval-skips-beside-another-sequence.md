# `currval` was wrong while another job used any sequence

- Id: writes-15
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_currval_skips_beside_another_sequence.py`

## Symptom

In a transaction, `currval` returned 2, 5 and 8 for the rows 1, 4 and 7, while another job ran a long statement on another sequence, or loaded a table with `DEFAULT now()`.

## Cause

After each statement the gateway logs the counters with `setval`, which needs a lock against concurrent `nextval`. There was one lock for all sequences. After 100 ms the gateway called `nextval` instead, on every changed sequence.

## Fix

The analysis lists the sequences that a statement may use, also through defaults, views, macros and triggers. Each sequence has its own lock, and a request logs only its own sequences.

A value is still skipped while another running statement may use the same sequence, and DuckDB shares `currval` between those anyway. A computed name counts as every sequence, and an unqualified one as each sequence of that name.
Rejected: counters in the gateway's own log. That is a new format, and recovery would have to order it against `setval` and DROP SEQUENCE.

## Cost

One more analysis for an ingest into a table with a non-constant default, and one catalog query in the analysis of a statement with a sequence. Not measured.
