# A view that has lost a commented column causes a failover

- Id: availability-10
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that reproduced the admitted limits
- Test: `tests/regressions/test_view_comment_causes_failover.py`

## Symptom

After `COMMENT ON COLUMN` of a view, `DROP COLUMN` of its table and a query of the view, the checkpoint failed with an internal error, and all sessions ended.

## Cause

view_comments.rs knows only the comments that existed at the engine's first statement.

## Fix

After a comment on a column or a rename, the engine lists the commented columns of views, and records them at the commit. The next checkpoint then replaces a view that has lost one.
As before, it does not see a column that changes behind a view's column list.

## Cost

One catalog query after each such statement, and a second one before storage version 1.5. Not measured.
