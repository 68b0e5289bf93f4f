# A volatile subquery in a macro runs once for each partition

- Id: new
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that tested tables with many partitions
- Test: `tests/regressions/test_macro_subquery_repeats_per_partition.py`
- Known issue: If an UPDATE or DELETE of a partitioned table calls a macro with a volatile subquery, such as `(SELECT nextval('s'))`, each partition gets another value. Write the subquery in the statement.

## Symptom

With `CREATE MACRO get_next_batch() AS (SELECT nextval('batches'))`, `UPDATE events SET batch = get_next_batch()` stores 1, 2 and 3 in three partitions. A plain table gets 1 in every row, and so does the partitioned one
if the statement has the subquery itself. A `DELETE` with such a macro in its filter removed other rows than on a plain table. 0.3.0 does the same.

## Cause

`modify_rows` in `crates/engine/src/partition/execution.rs` runs a volatile statement only once if it has a source. `Modification::parse` in `clauses.rs` derives `has_source` from the statement's words, which do not show a macro's subquery.

## Fix

Not attempted yet. Suggested: set `has_source` from the plan, as `is_volatile` is.

## Cost

Not measured.
