# A new partition loses the collation inside a struct or list, so a DELETE misses rows

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested tables with many partitions
- Test: `tests/regressions/test_new_partition_loses_nested_collation.py`

## Symptom

`CREATE TABLE AS` gave a struct's field the collation `nocase`, and the table was then partitioned. A query with `address.city = 'OSLO'` found the rows of every partition. A `DELETE` with that filter removed only those of the first.
A list's elements behave the same, and so does 0.3.0. A collation of a whole column is kept.

## Cause

`read_copy_columns` in `crates/engine/src/writer/partition/layout.rs` creates each partition from the table's SQL, which omits nested collations. A query takes the collation from the view's first branch, but a `DELETE` runs on each partition.
Staged loads into a plain table avoid that SQL for this reason (`copy_columns` in `staging.rs`).

## Fix

Partitioning such a table is refused, and so is an `ALTER` that gives a partitioned table such a column (`has_nested_collation`). DuckDB has no syntax for the type.
`CREATE TABLE AS` keeps it, but loses checks and generated columns, and the `ALTER` statements that would restore the defaults do not replay exactly.

A table that an earlier version partitioned is not repaired. `unpartition` gives all of its rows the collation of the oldest partition.

## Cost

Such a table cannot be partitioned. Each `ALTER` of a partitioned table binds two more queries; not measured.
