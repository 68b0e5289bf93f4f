# `Writer.ingest` drops index levels, and stores addresses and ordinals

- Id: clients-10
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_ingest_changes_dataframe_values.py`

## Symptom

An index with one unnamed level lost its named ones. A Polars Object column was stored as pointers, a pandas period as its ordinal, and a datetime among dates without its time.

## Cause

`preserve_index=all(names)` kept all levels or none, and the libraries' Arrow exports were trusted.

## Fix

Only unnamed levels are dropped. Periods and Polars objects are refused, also in categories, indexes and streams.
An object column is converted back and compared, unless pandas finds it to be all text, bytes, booleans or numbers of one kind. That also catches mixed time zones, nanoseconds and nested values.

## Cost

Object columns of dates, lists or dictionaries are compared in Python, value by value; not measured.
