# A new partition loses the collation inside a struct or list, so a DELETE misses rows

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested tables with many partitions
- Test: `tests/regressions/test_new_partition_loses_nested_collation.py`
- Known issue: If a partitioned table has a collation inside a struct or list, only its first partition keeps it, so a DELETE misses rows that a query finds. Write `COLLATE` in the filter.

## Symptom

`CREATE TABLE AS` gave a struct's field the collation `nocase`, and the table was then partitioned. A query with `address.city = 'OSLO'` found the rows of every partition. A `DELETE` with that filter removed only those of the first.
A list's elements behave the same, and so does 0.3.0. A collation of a whole column is kept.

## Cause

`read_copy_columns` in `crates/engine/src/partition/layout.rs` creates each partition from the table's SQL, which omits nested collations. A query takes the collation from the view's first branch, but a `DELETE` runs on each partition.
Staged loads into a plain table avoid that SQL for this reason (`copy_columns` in `staging.rs`).

## Fix

Not attempted yet. Suggested: refuse to partition such a table, or create its partitions as `copy_columns` does.

## Cost

Not measured.
