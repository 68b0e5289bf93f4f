# A load pairs the ids of a pandas range index with the wrong rows

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the clients and file loads
- Test: `tests/regressions/test_load_changes_parquet_values.py`

## Symptom

A regression: `Table.from_pandas(frame.set_index("id")).sort_by("name")` was stored with the ids 1, 2, 3 in the new order of the rows. Equal chunks with the first chunk's schema all got its ids.

## Cause

An [earlier fix](load-changes-parquet-values.md) made a column of the range in the file's metadata, which Arrow keeps unchanged when it reorders rows.

## Fix

Nothing in a file shows whether its range is stale, so a named range index of the file's length is refused, unless an existing table lacks that column. 0.3.0 dropped the ids without a message.

## Cost

A frame with evenly spaced ids as its index must be written with `index=True`, also if its rows are in order.
