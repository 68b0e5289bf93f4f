# A load stores JSON without the UTF8 annotation as a string

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the clients and file loads
- Test: `tests/regressions/test_load_changes_parquet_values.py`

## Symptom

The Parquet bytes `{"a":1}` became the string `"{\\x22a\\x22:1}"` in a JSON column, so `v->>'a'` was NULL. 0.3.0 did the same.

## Cause

The [check of binary values](load-changes-parquet-values.md) covered only VARCHAR columns.

## Fix

A JSON column refuses a binary value that would be escaped, or that is a JSON array or object. Other bytes, such as `abc` or `12`, stay a JSON string.

## Cost

Binary values for a JSON column are scanned once more. Not measured.
