# A load reads `BST` as the time zone of Bangladesh

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and file loads
- Test: `tests/regressions/test_load_misreads_zone_abbreviations.py`

## Symptom

`2027-07-01 10:00:00 BST` was stored as 04:00 UTC in a TIMESTAMPTZ column, `AST` was Alaska's time, and `PST` or `CET` in July had the summer offset, from CSV, JSON and Parquet text.

## Cause

The loader passed any zone name to DuckDB, whose names of three letters are Java's.

## Fix

A name of three letters is refused unless it has one meaning, as `UTC`, `EST` and `JST` have. `CET`, `EET`, `MET`, `PST` and `WET` have one only in the winter, and load from 8 November to 7 March. A [later fix](load-refuses-cet-in-standard-time.md) uses the exact dates.

## Cost

`IST` and `CST` are refused too, also where India or Chicago was meant.
