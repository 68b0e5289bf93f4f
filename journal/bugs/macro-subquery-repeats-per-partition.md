# A volatile subquery in a macro runs once for each partition

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested tables with many partitions
- Test: `tests/regressions/test_macro_subquery_repeats_per_partition.py`

## Symptom

With `CREATE MACRO get_next_batch() AS (SELECT nextval('batches'))`, `UPDATE events SET batch = get_next_batch()` stores 1, 2 and 3 in three partitions. A plain table gets 1 in every row, and so does the partitioned one
if the statement has the subquery itself. A `DELETE` with such a macro in its filter removed other rows than on a plain table. 0.3.0 does the same.

## Cause

`modify_rows` in `crates/engine/src/writer/partition/execution.rs` runs a volatile statement only once if it has a source. `Modification::parse` in `clauses.rs` derives `has_source` from the statement's words, which do not show a macro's subquery.

## Fix

The guard lists the macros of the statement that may expand to a subquery, from their definitions, because a statement can have no plan. A call of one counts as a subquery,
so the statement is [evaluated once](partitioned-merge-evaluates-its-source-twice.md). A macro that replaces an operator is not seen.

## Cost

Not measured.
