# A limited token cannot `COPY` a file into a table with a generated column

- Id: new
- Section: clients
- Rank: 3
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_limited_token_cannot_copy_into_generated_columns.py`
- Known issue: With a limited token, `pagelayer.connect` cannot `COPY` or `INSERT` a CSV or JSON file into a table that has a generated column. List the other columns in `COPY`.

## Symptom

`COPY t FROM 'rows.csv'` fails with a sniffing error, and `INSERT INTO t FROM 'rows.csv'` with `table "pagelayer_staging" has 3 columns but 2 values were supplied`. Both work with an unlimited token, and in DuckDB.

The test's control failed once, and its error was not kept. It then passed 90 runs, and 150 new tokens were accepted at once. The test now waits until its token is accepted, as other tests do; that this was the cause is a guess.

## Cause

Without access to the catalog, `GatewayCatalog.fetch_columns` (clients/python/src/pagelayer/dbapi/gateway_catalog.py:94-97) takes the columns of `FROM t LIMIT 0`, which include the generated ones.

## Fix

Not attempted yet. Take the insertable columns from the gateway, for example from field metadata in the result's schema.

## Cost

Not measured.
