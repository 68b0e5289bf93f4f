# A partitioned table never rolls, or is unreadable in a clone

- Id: availability-42
- Section: availability
- Rank: 3
- Status: open
- Found by: models that tested SQL on the gateway and tested the operator's tools
- Test: `tests/regressions/test_partitioned_table_keeps_qualified_names.py`
- Known issue: A partitioned table never starts a new partition if its CHECK names the table, and is unreadable in a clone that has its schema's name. Leave the qualifier out, and give the clone another name.

## Symptom

With `CHECK (events.weight > 0)`, each seal only logged "cannot roll partitions". In a clone `staging`, a partitioned table of the schema `staging` did not bind.

## Cause

`create_empty_copy` (partition/layout.rs) copies the qualified CHECK to a table with another name. The table's view names its partitions as `staging.NAME`, which is ambiguous in a catalog `staging`.

## Fix

Not attempted yet. Suggested: remove the qualifier in the copy, and name the partitions without a schema in the view; or refuse both cases.

## Cost

Not measured.
