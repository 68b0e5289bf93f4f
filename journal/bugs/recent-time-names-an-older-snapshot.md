# `at/TIME` changes its snapshot for a time just past

- Id: answers-24
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the mount
- Test: `tests/regressions/test_recent_time_names_an_older_snapshot.py`

## Symptom

A job that starts at 06:00:00 and reads `at/06:00:00` can get another snapshot than a later job that reads the same path.

## Cause

Inferred: `sealed_at` is the time of the cut, but `find_by_time` (crates/metadata/src/state/history.rs) ignores running and unpublished seals.

## Fix

The metadata leader answers a lookup by time with `Unavailable`, which every client retries, while a snapshot at or before that time is unpublished or may still be committed. The active gateway reports every 250 ms the time before which it will commit no further cut (`ReportSealProgress`). Without such reports, as from a gateway of 0.3.0 or a dead one, the lookup waits until the time is 15 s old.
A time more than 2 s in the future still names the latest snapshot.

## Cost

A lookup of the present waits for the next report, or for the running seal's publication. One new request, without a Raft write, four times a second for each active gateway.
