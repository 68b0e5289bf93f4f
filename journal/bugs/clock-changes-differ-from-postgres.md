# Three time functions differ from PostgreSQL at a clock change

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that read public bug reports
- Test: `tests/postgres/test_open_faults.py`
- Known issue: At a clock change, DuckDB 2.0.1's `date_trunc('hour', time)` merges both passes of a repeated hour, `epoch(a - b)` is an hour off, and `date_diff('day', a, b)` is one too small after a day without midnight. Write `time_bucket`, `epoch(a) - epoch(b)`, and `a::DATE`.

## Cause

DuckDB computes them in the session's calendar. Its pull request 30728 fixes the third.

## Fix

Not fixed. A macro for these functions would be on most dashboards' path, and would differ from a mount.
