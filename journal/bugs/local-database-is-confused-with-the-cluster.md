# `COPY FROM DATABASE` and ATTACH confuse the cluster with a local database

- Id: clients-14
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the Python package
- Test: `tests/regressions/test_local_database_is_confused_with_the_cluster.py`

## Symptom

In dbt, a backup by `COPY FROM DATABASE` has no tables, and an import never reaches the cluster; dbt reports success. After `ATTACH 'exports/freight.duckdb'`, which DuckDB refuses, `DELETE FROM freight.shipments` deletes the cluster's rows.

## Cause

dbapi/router.py runs every COPY locally, where the cluster's name is the profile's `:memory:` attachment. The local instance accepts the ATTACH, and `reload_catalog` (dbapi/local.py) removes the name from `database_names`.

## Fix

dbapi/attachments.py finds the name that an ATTACH would take, from its alias or its path. If that is the cluster's, the statement fails as in DuckDB before it opens the file, or does nothing with `IF NOT EXISTS`. DETACH of that name fails too, and `COPY FROM DATABASE` is refused unless both databases are attached.

An attached database may have the name of a stored schema, as in DuckDB. A two-part name is then refused as ambiguous, also as in DuckDB. The schemas are read after each ATTACH and each of the connection's own schema changes, so a schema that another connection creates later leaves the name with the attached database.

## Cost

One request after each ATTACH; not measured.
