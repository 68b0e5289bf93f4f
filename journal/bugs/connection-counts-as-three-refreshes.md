# Each stock DuckDB connection counts as three refreshes

- Id: new
- Section: availability
- Rank: 3
- Status: open
- Found by: a model that watched the status page in a browser
- Test: `tests/regressions/test_connection_counts_as_three_refreshes.py`
- Known issue: Each DuckDB connection to a mount adds three samples to `pagelayer_mount_refresh_seconds`, two of them short, so its count is too high and its median too low. Use its p99, or measure in the client.

## Symptom

Five connections add 15 to `pagelayer_mount_refresh_seconds_count`. In the browser, 23 refreshes of 1 s had a median of 3.8 ms.

## Cause

`ReaderRegistration` (crates/mount/src/readers.rs) records a sample at each close of the file. DuckDB presumably opens it twice to detect its type, before the open that it keeps.

## Fix

Not attempted yet. Suggested: record no sample for a handle that has read only the file's header.

## Cost

Not measured.
