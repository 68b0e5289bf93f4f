# Concurrent transactions store a row whose foreign key references a deleted row

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that tested writes
- Test: `tests/regressions/test_concurrent_transactions_break_a_foreign_key.py`

## Symptom

One transaction inserts a child, another deletes its parent, and both commit, in each of the four orders of their statements and commits. The orphan survives a failover.

## Cause

DuckDB checks a foreign key in the statement, against committed rows and its own, and not again at the commit. The gateway locked only the written tables.

## Fix

A statement that may delete referenced rows, which includes an update of their key, also takes the exclusive locks of the referencing tables. It thus conflicts if one was written since its snapshot.
A transaction that inserts into such a table conflicts at its commit if that statement has committed since its own snapshot. The gateway retries both with autocommit on.

## Cost

Writes to a referencing table wait for a deletion from the referenced one. With autocommit off, the conflicts also arise if the two transactions concern different rows. Not measured.
