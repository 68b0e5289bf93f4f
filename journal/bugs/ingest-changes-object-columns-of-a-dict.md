# `Writer.ingest` truncates datetimes in a dict's Series, array or generator

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the clients and file loads
- Test: `tests/regressions/test_ingest_changes_object_columns_of_a_dict.py`

## Symptom

A date beside a datetime dropped the time of day, and a zoned datetime beside a naive one was shifted, if the column was a pandas Series, a NumPy array or a generator.

## Cause

The [earlier fix](ingest-truncates-values-of-a-dictionary.md) compared only lists and tuples.

## Fix

Every temporal or nested column of Python objects is compared. An iterator is first read into a list.

## Cost

These columns now pay for the comparison as lists do. For lists, one run on a busy machine measured 3.5 s instead of 0.5 s for 500,000 zoned datetimes, and 1.2 s instead of 0.4 s for 10,000 lists of 128 floats. An Arrow table is not compared.
