# Each stock DuckDB connection counts as three refreshes

- Id: new
- Section: availability
- Rank: 3
- Status: fixed
- Found by: a model that watched the status page in a browser
- Test: `tests/regressions/test_connection_counts_as_three_refreshes.py`

## Symptom

Five connections add 15 to `pagelayer_mount_refresh_seconds_count`. In the browser, 23 refreshes of 1 s had a median of 3.8 ms.

## Cause

`ReaderRegistration` (crates/mount/src/readers.rs) recorded a sample at each close. By `strace`, DuckDB 1.4 to 2.0 open the file three times in `connect`, twice in `ATTACH`, and once with `TYPE duckdb`. In 2.0's `connect`, only the last open is locked.

## Fix

The mount asks the kernel for POSIX locks, grants them all, and records a sample only for a handle that was locked. A copy of the file no longer counts either.
Counting opens was not chosen, because their number differs. The size of the reads is invisible when the kernel has the pages.

## Cost

One more FUSE request for each connection; not measured. A mount that took over from 0.3.0 gets no lock requests, and counts each open until it is stopped.
