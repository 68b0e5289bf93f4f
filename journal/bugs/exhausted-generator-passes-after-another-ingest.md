# An exhausted generator empties a table after another ingest, or under another spelling

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the clients and file loads
- Test: `tests/regressions/test_exhausted_generator_empties_a_table.py`

## Symptom

After a failed ingest, a new reader of the same generator emptied the table in the mode `replace`, if another ingest had succeeded in between, or if the name was spelled `main.t` or `T`.

## Cause

The [earlier fix](exhausted-generator-empties-a-table.md) forgot the failure at any success, and compared names as written.

## Fix

The failure is remembered by the table's own name in lower case, whatever its schema. Only a stream with rows ends the refusal, and for the mode `replace` nothing does.

## Cost

After one failure, a process must pass an empty table to replace that table with no rows. A failure also counts for a table of the same name in another schema.
