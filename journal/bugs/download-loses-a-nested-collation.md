# A download loses a nested collation

- Id: clients-18
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_download_loses_a_nested_collation.py`
- Known issue: With `pagelayer.connect`, a query that runs locally, such as one with a Python function, loses the collation of a stored STRUCT's field, so comparisons differ from DuckDB's. Write `COLLATE` in the query.

## Symptom

A filter on a NOCASE field matches no row, where DuckDB matches two.

## Cause

Arrow has no collations, and the package refuses only those of top-level columns.

## Fix

Not attempted yet. Refuse nested collations too.

## Cost

Not measured.
