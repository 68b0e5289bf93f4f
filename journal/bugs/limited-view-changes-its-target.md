# A limited token's view comes to read a forbidden table

- Id: answers-29
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_limited_view_changes_its_target.py`
- Known issue: If a limited token creates a view over an unqualified name and drops its own table of that name, the view reads the table in `main`. A broader job that copies the view can leak those rows. Do not copy such views.

## Symptom

The token's own read of the view is refused, but it reads `main.salaries` from the copy that an administrator's job makes.

## Cause

A view is checked only at its creation, and DuckDB resolves its names at each use.

## Fix

Not attempted yet. Require qualified names in a limited token's views.

## Cost

Not measured.
