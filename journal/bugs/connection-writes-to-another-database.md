# An open connection writes to another database whose gateway has taken one of its addresses

- Id: new
- Section: clients
- Rank: 1
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_connection_writes_to_another_database.py`
- Known issue: An open `pagelayer.connect` or `Writer` writes to whichever database answers at one of its gateway addresses, such as a clone's. Never give a gateway's address to another database while jobs run.

## Symptom

A job has a `pagelayer.connect` for `freight`. The operator stops the standby gateway, and starts a gateway for a clone on the same address. Later the active gateway is restarted once. The job's next INSERT moves to the other address, returns, and is stored in the clone; `freight` never gets it. The job then stays on the clone, for reads too, and sees its own rows there. Serving two clones in turn on one port should do the same without any restart (not run).

## Cause

The package resolves the configuration's database to addresses once (clients/python/src/pagelayer/dbapi/connection.py:55), and `call_with_retries` (writer.py:250) moves between them. No request names the database (session.py:73-74, writer.py `_options`), the gateway checks none, and tokens cover every database. A clone has the same tables, so nothing fails.

## Fix

Not attempted yet. Send the database's id or name in a header of each Flight SQL and HTTP request, and let a gateway of another database refuse it as `unavailable`, not applied. Listing the gateways again after a failure does not close the gap, because gRPC reconnects to the same address by itself.

## Cost

Not measured.
