# `at/TIME` changes its snapshot for a time just past

- Id: answers-24
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the mount
- Test: `tests/regressions/test_recent_time_names_an_older_snapshot.py`
- Known issue: For a time between a seal's start and its publication, `at/TIME` names the previous snapshot at first, and the new one a moment later. Use times at least 15 s in the past, or a snapshot id.

## Symptom

A job that starts at 06:00:00 and reads `at/06:00:00` can get another snapshot than a later job that reads the same path.

## Cause

Inferred: `sealed_at` is the time of the cut, but `find_by_time` (crates/metadata/src/state/history.rs) ignores running and unpublished seals.

## Fix

Not attempted yet. Wait or refuse while a seal at or before that time can still appear.

## Cost

Not measured.
