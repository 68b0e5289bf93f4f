# A DATE or TIMESTAMP bound on a TIMESTAMPTZ_NS column is read in UTC

- Id: new
- Section: answers
- Rank: 1
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_date_bound_of_zoned_nanoseconds_ignores_the_zone.py`
- Known issue: On a stock DuckDB 2.0.1 connection outside UTC, such as `reader.connection`, a DATE or TIMESTAMP that is compared with a TIMESTAMPTZ_NS column is read in UTC. An ingest creates that type for values with nanoseconds. `reader.execute` refuses such a comparison. Cast the bound to TIMESTAMPTZ, or create the column with that type.

## Symptom

In `America/New_York`, a row of 22:30 on June 10 did not match `time < DATE '2026-06-11'` on the gateway, a query service or `reader.execute`, although its `time::DATE` is June 10. A date parameter and Superset's `TO_TIMESTAMP` bound gave the same. With microseconds, it matches. In `Europe/Berlin`, a DELETE with that condition removed a row of 01:00 on June 11.

## Cause

DuckDB 2.0.1 casts DATE and TIMESTAMP to TIMESTAMPTZ_NS without the session's zone, also without its optimizer. [The workaround](zoned-cast-filter-skips-rows.md) covers only casts from that type. DuckDB itself scans the same DataFrame as TIMESTAMPTZ, but `Writer.ingest` sends it as Arrow, which gives TIMESTAMPTZ_NS.

On the PostgreSQL port, `translate_call` (`crates/frontend/src/postgres/datetime_functions/mod.rs`) itself turns Superset's TIMESTAMPTZ bound into a TIMESTAMP.

## Fix

Every engine registers its own casts from DATE, TIMESTAMP, TIMESTAMP_MS and TIMESTAMP_S to TIMESTAMPTZ_NS (`crates/duckdb/src/zoned_nanoseconds.rs`). Each goes through TIMESTAMPTZ, with DuckDB's own casts.
So no statement is inspected, and views, parameters, lists, appends and Superset's bound all get the zone. A trial of all pairs of types found the same fault in the casts to TIMESTAMP_MS, TIMESTAMP_S and TIMETZ, which are replaced too.
`tests/test_ingest_equivalence.py` had DuckDB's UTC results for two of those as its reference, which now casts through TIMESTAMPTZ.

DuckDB runs a registered cast only with a connection, and a commit computes an index's keys without one: with such an index, an INSERT failed. It is therefore [refused, or dropped and reported](index-on-age-causes-failover.md).

DuckDB's Python API cannot register a cast. The readers' `execute` refuses a statement whose bound plan has one of these, with the types of its parameters, and names the cast to add.
Where DuckDB gives no plan, it refuses a statement that names such a column and its table. Still open on a stock connection, for which no setting avoids it.

An ingest creates TIMESTAMPTZ_NS only for a column in which a value has a part of a microsecond (`crates/gateway/src/sequencer/rows/time_units.rs`). A later append rounds its values to the column's type, as for any table that SQL has created.

## Cost

An index whose expression has such a cast, as `coalesce(time, TIMESTAMP '2000-01-01')` does, is dropped at the upgrade. The casts carry no statistics. Not measured.
A row that an earlier release stored through such a cast keeps its value. Outside UTC, a reader binds a statement with a date parameter and such a column once more.
