# A renamed child table leaves a stale foreign key, and a DELETE from its parent causes a failover

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tried DuckDB's public bug reports on the cluster
- Test: `tests/regressions/test_renamed_child_table_causes_failover.py`

## Symptom

The DELETE ends the term. In embedded DuckDB, it raises `INTERNAL Error: Vector::Reference used on vector of different type`. Without the rename, the test passes.

## Cause

Inferred: the parent's constraint keeps the child's old name through the rename and the drop, so DuckDB checks the DELETE against the unrelated table that now has this name (DuckDB's issue 24648).

## Fix

A write that makes DuckDB look up a referencing table is refused if the table of that name lacks the matching foreign key (`crates/engine/src/guard/foreign_keys.rs`). That also protects a database that already has the stale name.
Refusing the rename was rejected, because dbt renames each table that it builds, also one with a foreign key. As in DuckDB, the parent's deletes fail until the child has its old name again.

## Cost

The analysis of such a write binds one more statement for each referencing table. Not measured.
