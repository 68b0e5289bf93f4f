# A relation of `connect` reads the later values of its list parameter

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and file loads
- Test: `tests/regressions/test_relation_reads_later_parameter_values.py`

## Symptom

After `connection.sql("... IN ?", params=[ids])` and `ids.clear()`, the relation's `insert_into` stored no rows. DuckDB keeps the values of the call.

## Cause

The relation kept the objects, and converted them at each read.

## Fix

It copies lists, dictionaries, arrays and buffers when it is created.

## Cost

Not measured.
