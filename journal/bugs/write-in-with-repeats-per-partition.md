# A write inside WITH ran once for each partition

- Id: writes-10
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested SQL on the gateway
- Test: `tests/regressions/test_write_in_with_repeats_per_partition.py`

## Symptom

`WITH done AS (DELETE FROM queue RETURNING *) UPDATE events ... FROM done` emptied the queue, but updated only the first partition. A nested INSERT was stored four times.

## Cause

An UPDATE, DELETE or MERGE of a partitioned table runs for each partition, with its WITH clause. A nested write was refused only if its own target was partitioned.

## Fix

Any nested write is refused in these statements, as the manual already said. An INSERT into a partitioned table runs once, and may still have one.

## Cost

None in speed. The statement is also refused while the table has one partition.
