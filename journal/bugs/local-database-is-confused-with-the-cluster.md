# `COPY FROM DATABASE` and ATTACH confuse the cluster with a local database

- Id: clients-14
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_local_database_is_confused_with_the_cluster.py`
- Known issue: With `pagelayer.connect`, ATTACH of a file with the database's name succeeds, but writes to that name change the cluster. In dbt, `COPY FROM DATABASE` uses an empty placeholder. Attach with an alias, and copy table by table.

## Symptom

In dbt, a backup by `COPY FROM DATABASE` has no tables, and an import never reaches the cluster; dbt reports success. After `ATTACH 'exports/freight.duckdb'`, which DuckDB refuses, `DELETE FROM freight.shipments` deletes the cluster's rows.

## Cause

dbapi/router.py runs every COPY locally, where the cluster's name is the profile's `:memory:` attachment. The local instance accepts the ATTACH, and `reload_catalog` (dbapi/local.py) removes the name from `database_names`.

## Fix

Not attempted yet. Refuse `COPY FROM DATABASE` unless both names are attached databases. Refuse an ATTACH with the name of the database or of a stored schema.

## Cost

Not measured.
