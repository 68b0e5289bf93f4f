# A renamed child table leaves a stale foreign key, and a DELETE from its parent causes a failover

- Id: new
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that tried DuckDB's public bug reports on the cluster
- Test: `tests/regressions/test_renamed_child_table_causes_failover.py`
- Known issue: If a table with a foreign key is renamed and dropped, and a table with other columns takes its old name, a DELETE from the referenced table causes a failover. Drop such a table without renaming it first.

## Symptom

The DELETE ends the term. In embedded DuckDB, it raises `INTERNAL Error: Vector::Reference used on vector of different type`. Without the rename, the test passes.

## Cause

Inferred: the parent's constraint keeps the child's old name through the rename and the drop, so DuckDB checks the DELETE against the unrelated table that now has this name (DuckDB's issue 24648).

## Fix

Not attempted yet. Suggested: refuse the rename of a table that has a foreign key, until DuckDB updates the parent.

## Cost

Not measured.
