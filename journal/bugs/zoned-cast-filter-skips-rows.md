# A filter on the date of a TIMESTAMPTZ_NS loses rows on every day

- Id: new
- Section: answers
- Rank: 1
- Status: open
- Found by: a model that read DuckDB's rule for the 25th hour, and tried every pair of its types
- Test: `tests/regressions/test_zoned_cast_filter_skips_rows.py`
- Known issue: On a stock DuckDB 2.0.1 connection outside UTC, such as `reader.connection`, a filter on `column::DATE` or `column::TIMESTAMP` of a TIMESTAMPTZ_NS can lose rows on any day. Use `reader.execute`, compare the column with TIMESTAMPTZ bounds, or set `disabled_optimizers` to `filter_pushdown,cte_filter_pusher,statistics_propagation,partitioned_execution`.

## Symptom

In `America/New_York`, a TIMESTAMPTZ_NS of 21:30 on 2025-06-01 does not match `time::DATE = '2025-06-01'`, nor a filter on `time::TIMESTAMP`. An ingest of pandas' zoned times creates that type.
On a day on which the offset changes, a TIMESTAMPTZ that is cast to TIMESTAMP_S or TIMESTAMP_MS loses rows too. Stock DuckDB 2.0.1 gives the same.

## Cause

The rule of [the 25th hour](date-filter-drops-the-25th-hour.md) converts the bound to the column's type. The conversion to TIMESTAMPTZ_NS ignores the time zone, and the margin for the coarser types is one second.

## Fix

Servers [replace that conversion](date-bound-of-zoned-nanoseconds-ignores-the-zone.md), and treat a bound as faulty on a day on which the offset changes (crates/engine/src/guard/planner_faults/zoned_casts.rs). The `execute` of the package's readers finds both in the scans' bounds.

Still open on a stock connection, where a test shows that the setting avoids it. [Both attempts for `reader.connection`](date-filter-drops-the-25th-hour.md#fix) failed. Also, servers do not check casts between TIMESTAMP and TIMESTAMPTZ, whose margin of two hours fails only for a larger change of the offset, such as that of `Pacific/Apia` in 2011.

## Cost

Outside UTC, a reader's filter on such a cast of a TIMESTAMPTZ_NS skips no row group, and a statement with the word `timestamp` is bound once more. Not measured.
