# A view that has lost a commented column causes a failover

- Id: availability-10
- Section: availability
- Rank: 2
- Status: open
- Found by: a model that reproduced the admitted limits
- Test: `tests/regressions/test_view_comment_causes_failover.py`
- Known issue: In a file of storage version 1.2, dropping a table's column that has a comment in a view, and then querying the view, causes a failover at the next seal. Drop the view before the column.

## Symptom

After `COMMENT ON COLUMN` of a view, `DROP COLUMN` of its table and a query of the view, the checkpoint failed with an internal error, and all sessions ended.

## Cause

view_comments.rs knows only the comments that existed at the engine's first statement.

## Fix

Not attempted yet. Suggested: record a comment when it is made.

## Cost

Not measured.
