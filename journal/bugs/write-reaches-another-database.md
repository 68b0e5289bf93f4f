# A gateway commits requests that are meant for another database, after it has taken over a gateway's address

- Id: new
- Section: writes
- Rank: 1
- Status: open
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_write_reaches_another_database.py`
- Known issue: If one database's gateway starts on the ports that another's had, open connections write to the wrong database without an error. Give each database's gateways ports that no other database has used.

## Symptom

A standby's host is given to a clone, on the ports of its unit. A job's `pagelayer.connect("writer.toml")` has been open since before. At the next failover it moves to that address,
and its writes are acknowledged but stored in the clone. Without the reuse of the address, the test passes.

The reverse was seen once, without a test: the clone's gateway is killed, and the host becomes a standby of the parent again. An open connection to the clone then ran `DELETE FROM ev`, which emptied the parent's table.
Within the 1.5 s of the killed gateway's lease, `pagelayer --database staging sql` went there too: its `INSERT` was committed in the parent.

## Cause

No Flight SQL or HTTP request names its database or cluster, and tokens are valid for every database. `connect` learns the addresses once (`clients/python/src/pagelayer/dbapi/session.py:74`),
and the command trusts the lease's address (`crates/cli/src/gateway_connection.rs:119`, `send` at line 39). From the code, a standby's forwarding and `Cluster::call_gateway` (`crates/client/src/cluster/mod.rs:193`) trust it too.

## Fix

Not attempted yet. Send the database's name in a header from the package, the command and a forwarding standby, and let a gateway refuse another name as retryable and not applied.
Listing the gateways again at each reconnection only narrows the window.

## Cost

Not measured.
