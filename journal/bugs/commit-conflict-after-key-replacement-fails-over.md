# A commit that conflicts on a definition causes a failover if its transaction has replaced a key

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the gateway's commit and takeover path
- Test: `tests/regressions/test_commit_conflict_after_key_replacement_fails_over.py`

## Symptom

A transaction deleted and reinserted one key, and then dropped a schema. Another job created a table in that schema before the commit. Instead of a conflict, the commit ended the term, and every session lost its state.
No row was lost or changed. 0.3.0 does the same. If the inserted key is another one, the commit fails with a conflict.

In embedded DuckDB 2.0.1, an `UPDATE` of a list column of a keyed table has the same effect. So has a `CREATE TRIGGER` whose target another transaction drops. With the DDL before the row changes, the database stays valid.

## Cause

DuckDB finds the conflict only when the commit reaches the catalog entry, and then reverts the earlier entries. It invalidates the database if those replaced a key; we did not trace where.

The gateway's locks do not prevent the conflict. `add_dependents` in `crates/engine/src/guard/definition.rs` lists only the tables that the schema has at the `DROP`, and a trigger's target is only read.

## Fix

A transaction that changes rows of an indexed table and then drops a schema or creates a trigger fails with a conflict before its `COMMIT`, if any catalog change has ended since it began. With autocommit, the gateway retries it.
By DuckDB's source, its other conflicts at the commit need a second definition that itself needs a checkpoint, and so cannot commit beside this transaction.

## Cost

Such a transaction also conflicts with an unrelated definition, or with another session's temporary object or setting. Speed: not measured.
