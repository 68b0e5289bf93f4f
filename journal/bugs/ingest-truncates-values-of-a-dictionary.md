# `Writer.ingest` of a dictionary truncates a datetime beside a date

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and file loads
- Test: `tests/regressions/test_ingest_truncates_values_of_a_dictionary.py`

## Symptom

`{"v": [date, datetime]}` was stored as two dates, and a time lost its offset. The same pandas column is refused.

## Cause

Only a DataFrame's values were compared with their Arrow values.

## Fix

The lists of a dictionary are compared too, if their Arrow type is temporal or nested.

## Cost

One comparison in Python for each such value. Not measured.
