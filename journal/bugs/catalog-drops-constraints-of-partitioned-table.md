# The PostgreSQL catalog drops a partitioned table's constraints

- Id: answers-38
- Section: answers
- Rank: 3
- Status: open
- Found by: a model that tested the PostgreSQL port and access control
- Test: `tests/regressions/test_catalog_drops_constraints_of_partitioned_table.py`
- Known issue: The PostgreSQL catalog shows a partitioned table's columns as nullable, without defaults or checks, although those still apply. Do not derive a schema from that catalog.

## Symptom

After `table partition`, a column with NOT NULL, a default and a check has none of them in `information_schema.columns` and `pg_constraint`.

## Cause

Inferred: `_pg_columns` (crates/frontend/src/postgres/catalog/relations/internal.txt) reads the columns of the view over the partitions.

## Fix

Not attempted yet. Read the newest partition's columns and constraints.

## Cost

Not measured.
