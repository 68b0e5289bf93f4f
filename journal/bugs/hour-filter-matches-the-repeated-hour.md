# A filter on `date_trunc('hour', column)` matches two hours before the clocks go back

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_hour_filter_matches_the_repeated_hour.py`
- Known issue: On a stock DuckDB 2.0.1 connection, such as `reader.connection`, `date_trunc('hour', column) = hour` on a TIMESTAMPTZ puts the first pass of a repeated hour into the hour before it. The same holds for days where the clocks go back to midnight. Use `reader.execute`, compare the column with TIMESTAMPTZ bounds, or add `expression_rewriter` to `disabled_optimizers`. `reader.execute` has the same fault in a statement that reads a pipe, or in the select list of one that reads a pandas or Arrow table, unless the statement has that hour as a literal or a parameter; a day before a repeated midnight is missed even then.

## Symptom

In `America/New_York`, `date_trunc('hour', time) = '2025-11-02 00:00:00'` matched the row of 01:30 EDT, on servers and in `reader.execute`. Stock DuckDB 2.0.1 does too, but not without its optimizer.

## Cause

DuckDB truncates both passes of the repeated hour to the later one. Its `DateTruncSimplificationRule` turns the filter into a range that ends at the truncated next hour, which is then two hours long. Days in `America/Havana`, where midnight repeats, and hours in `Australia/Lord_Howe` fail too.

## Fix

A server computes the bound's truncation and that of the next part. If either is a repeated time, it hides the call of `date_trunc` from the optimizer, as it does a comparison with [the 25th hour](date-filter-drops-the-25th-hour.md).
Incremental refresh runs its generated queries without that check, and still counted both hours. Outside UTC it now declines such a comparison.
The readers' `execute` disables `expression_rewriter` if the optimized logical plan has a time within three hours of a change of the offset or one part after a repeated midnight.
It gets that plan with constants in place of the parameters. If there is none, as for a scan of a pandas or Arrow table, or a filter has become an empty result, it uses the times in the physical plan, the statement and its parameters.

The first version read only the physical plan, and disabled the rule whenever that could not show the range: for each comparison outside a filter, and for each statement without a plan.
A model that tested the fix found that ordinary days then took 30 to 600 times as long, also on other connections, because the setting is global and a join on OR needs the rule to be a hash join.
So a reader now needs a time near a change, and misses a range that no plan shows. Hiding every call in such statements was not tried: it would cost them the range on every day, and changes derived column names.

Still open on a stock connection, where a test shows that the setting avoids it, and [no statement can be intercepted](date-filter-drops-the-25th-hour.md#fix).
Where a plan is too large to inspect, a query service outside UTC turns off its optimizer.
The function itself is DuckDB's: it truncates 01:30 EDT to 01:00 EST, whereas PostgreSQL keeps the offset.

## Cost

Outside UTC, a server binds a statement with `date_trunc` once more. With a faulty or unknown bound, the comparison skips no row group, and in a view's text it turns off the optimizer.
Such a query gets no incremental refresh on any day. A reader optimizes a statement with such a comparison once more, briefly without `statistics_propagation`. With a list parameter of 200,000 integers, one run took 1.1 s, against 0.06 s on a stock connection.
Near a change, all connections of its instance lack `expression_rewriter` until the statement has run.
