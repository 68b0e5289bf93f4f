# Index keys that bound differently later halted the database or crashed the engine

- Id: writes-8
- Section: writes
- Rank: 1
- Status: fixed
- Found by: models that tested upstream bug reports, and a tester of the previous round
- Test: `tests/regressions/test_index_keys_bind_differently.py`

## Symptom

An index on `payload.sent_at::DATE` of a VARIANT, created in Asia/Tokyo, halted every table at the next failover after a DELETE. Inserts crashed the engine after the index's creator had disconnected. `ADD COLUMN city` halted a table with an index on the struct field `address.city`.

## Cause

DuckDB stores an index's expression by name, and binds it again after a restart. Its casts from VARIANT and to JSON follow the time zone of the binding connection, and keep a pointer to it. `address.city` on the table `address` prefers a column to a field.

## Fix

The guard refuses an index with a VARIANT value, a cast to JSON from anything but text, or a cast from JSON to a type with a time zone. It refuses an ADD COLUMN whose name an index uses for something else. DuckDB itself refuses to rename the table or its columns.

For existing databases and imported files, a writing engine drops such an index before it binds any, so the replayed writes are kept. `status` reports it as `index_dropped`. A UNIQUE index with an unstable cast is built again at once, in UTC. If a UNIQUE index stays dropped, its table [accepts only deletes](failed-index-rebuild-admits-duplicates.md). The connections that bind indexes now stay open.

Checked once with real binaries: two clusters that 0.3.0 had halted, one by each cause, resumed with all their writes after their gateways restarted on this build.

A wrong guess: `duckdb_indexes()` would show the expression. It prints `address.city` as `city`, so the syntax trees come from the plan of COPY FROM DATABASE.

## Cost

A UNIQUE index of this kind is rebuilt at every start of a gateway's engine, until the user replaces it. A UNIQUE index whose field a later column captured is dropped and not rebuilt. With an expression index, a start serializes the catalog: 0.12 s for 1,000 tables in embedded DuckDB, in one run. Takeover time was not measured.
