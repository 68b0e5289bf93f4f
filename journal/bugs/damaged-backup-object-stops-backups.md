# One damaged backup object stops all backups, or aborts a restore

- Id: availability-19
- Section: availability
- Rank: 2
- Status: fixed
- Found by: a model that tested the operator's tools, and one that reviewed the design
- Test: `tests/regressions/test_damaged_backup_object_stops_backups.py`

## Symptom

A flipped bit in the newest manifest, or in a leftover deletion list, failed every later backup, also with `--full`. A truncated pack on S3 aborted `backup restore` with a panic.

## Cause

Those reads tolerated only a missing object. The library's `get_ranges` slices beyond a short reply.

## Fix

A damaged manifest is skipped with a warning. A pack is read with one range, whose length is checked.
A damaged deletion list cannot be skipped, because its prune may only be paused. It counts as a list of every older object, so the next backup sends all pages again, and a prune removes the list once those objects are gone.

## Cost

One full upload after a deletion list is damaged.
