# A comment on a column of a referenced table that calls a macro causes a failover

- Id: new
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested DuckDB's reported bugs
- Test: `tests/regressions/test_column_comment_breaks_the_checkpoint.py`

## Symptom

After a restart of the gateway, each `COMMENT ON COLUMN` of a referenced table whose CHECK calls a macro ended the term, because the check of its checkpoint failed. It was first recorded in [quarantine-misses-repeated-crashes.md](quarantine-misses-repeated-crashes.md).

## Cause

DuckDB stores a referenced table without its dependencies. The comment binds the table again and adds them to its entry, but not to the graph that orders a checkpoint. Embedded DuckDB then cannot open the file: "Couldn't locate entry".
A macro in a default does the same. A sequence or a named type did not.

## Fix

Before the comment, the engine sets one column's default to what it is, if the table calls a macro on which it has no dependency. That ALTER adds the dependencies to the graph.

## Cost

A column comment on a table with a CHECK or a computed default lists the macros once. Not measured.
