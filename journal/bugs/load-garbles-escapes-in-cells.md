# A load drops escapes and quotes inside a cell's list, and the end of an interval

- Id: new
- Section: clients
- Rank: 1
- Status: fixed
- Found by: a model that tested the clients and file loads
- Test: `tests/regressions/test_load_garbles_escapes_in_cells.py`

## Symptom

Without an error, from CSV and from Parquet text: `["Z\u00fcrich"]` became `Zu00fcrich` in a list, and `[O'Brien, D'Arcy]` one item without its quotes. The interval `00:00:01,500` became 1 s, and `1 day 02:00:00 ago` positive. PostgreSQL's `\xdeadbeef` became seven bytes in a BLOB.

## Cause

The loader checked only the leaves that DuckDB's cast had split, and had no rule for INTERVAL or BLOB.

## Fix

These are refused: an escape in a quoted item other than those of a quote, a backslash or a slash; a quote that does not enclose a whole item; characters after an interval's clock time, or a part of a microsecond; and `\x` followed by only pairs of hexadecimal digits, more than one.
JSON's escapes are not decoded, because `["C:\new"]` may be JSON or a path.

## Cost

The text of each nested cell is scanned once more. Not measured.
