# A download loses a nested collation

- Id: clients-18
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_download_loses_a_nested_collation.py`

## Symptom

A filter on a NOCASE field matches no row, where DuckDB matches two.

## Cause

Arrow has no collations, and the package refuses only those of top-level columns.

## Fix

The probe tests each text value inside a STRUCT, TUPLE, LIST, ARRAY, MAP or UNION (`list_text_leaves` in dbapi/equivalence.py), and the statement is refused as for a top-level collation. Uploads already refused nested collations.

## Cost

One more request for a downloaded table whose only text is nested; not measured.
