# A partitioned table never rolls, or is unreadable in a clone

- Id: availability-42
- Section: availability
- Rank: 3
- Status: fixed
- Found by: models that tested SQL on the gateway and tested the operator's tools
- Test: `tests/regressions/test_partitioned_table_keeps_qualified_names.py`

## Symptom

With `CHECK (events.weight > 0)`, each seal only logged "cannot roll partitions". In a clone `staging`, a partitioned table of the schema `staging` did not bind.

## Cause

`create_empty_copy` (partition/layout.rs) copies the qualified CHECK to a table with another name. The table's view names its partitions as `staging.NAME`, which is ambiguous in a catalog `staging`.

## Fix

The copy's CHECK has no qualifier, and the view names its partitions without a schema, because DuckDB searches a view's own schema first.
An existing view is written again at its table's next new partition or `ALTER TABLE`.

## Cost

Not measured.
