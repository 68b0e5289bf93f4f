# A limited token cannot `COPY` a file into a table with a generated column

- Id: new
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_limited_token_cannot_copy_into_generated_columns.py`

## Symptom

`COPY t FROM 'rows.csv'` fails with a sniffing error, and `INSERT INTO t FROM 'rows.csv'` with `table "pagelayer_staging" has 3 columns but 2 values were supplied`. Both work with an unlimited token, and in DuckDB.

The test's control failed once, and its error was not kept. It then passed 90 runs, and 150 new tokens were accepted at once. The test now waits until its token is accepted, as other tests do; that this was the cause is a guess.

## Cause

Without access to the catalog, `GatewayCatalog.fetch_columns` (clients/python/src/pagelayer/dbapi/gateway_catalog.py:94-97) takes the columns of `FROM t LIMIT 0`, which include the generated ones.

## Fix

Flight SQL's GetTables marks a generated column with the standard field metadata `ARROW:FLIGHT:SQL:IS_READ_ONLY`, and the client reads that if it may not read the catalog.
It does so for any token if a partitioned table has a generated column, which failed in the same way. Binding an INSERT for each column was tried first, but its error fails an open transaction.

## Cost

With a limited token, each such load lists the tables by the driver. Other loads make one more query. GetTables with schemas runs one more query. Not measured.
