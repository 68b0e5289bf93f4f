# On the PostgreSQL port, a lookup by a composite key compares text, and finds no row

- Id: new
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_row_equality_compares_text.py`

## Symptom

`WHERE (id, sent_at) IN (($1, $2))` with undeclared parameters returns no row unless each text is spelled as DuckDB prints it. A JavaScript Date never is. `NOT IN` returns the excluded row. Literals do the same.

## Cause

An execution inferred the type of a string only if its text was ambiguous, or after DuckDB had refused the statement. For an equality of rows DuckDB does not refuse: it casts the columns to text.

## Fix

Each untyped value that is a whole field of a compared row gets its inferred type (crates/frontend/src/postgres/binding/rows.rs), also with `ROW`, `IS DISTINCT FROM`, and in nested rows.
The values at one position of an IN list share one inferred type, and the probe omits the later rows. Otherwise a list of over 4,000 tokens would have no probe.

## Cost

One description for each such statement, which the backend caches by snapshot. Not measured.
