# The PostgreSQL catalog drops a partitioned table's constraints

- Id: answers-38
- Section: answers
- Rank: 3
- Status: fixed
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_catalog_drops_constraints_of_partitioned_table.py`

## Symptom

After `table partition`, a column with NOT NULL, a default and a check has none of them in `information_schema.columns` and `pg_constraint`.

## Cause

`_pg_columns` (crates/frontend/src/postgres/catalog/relations/internal.txt) read the columns of the view over the partitions.

## Fix

`_pg_visible_objects` takes the first partition from the view's definition, and lists its columns and constraints under the table's name. Every ALTER applies to all partitions.

## Cost

Not measured.
