# A gateway commits requests that are meant for another database, after it has taken over a gateway's address

- Id: new
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested the operator's tools
- Test: `tests/regressions/test_write_reaches_another_database.py`

## Symptom

A standby's host is given to a clone, on the ports of its unit. A job's `pagelayer.connect("writer.toml")` has been open since before. At the next failover it moves to that address,
and its writes are acknowledged but stored in the clone. Without the reuse of the address, the test passes.

The reverse was seen once, without a test: the clone's gateway is killed, and the host becomes a standby of the parent again. An open connection to the clone then ran `DELETE FROM ev`, which emptied the parent's table.
Within the 1.5 s of the killed gateway's lease, `pagelayer --database staging sql` went there too: its `INSERT` was committed in the parent.

## Cause

No Flight SQL or HTTP request names its database or cluster, and tokens are valid for every database. `connect` learns the addresses once (`clients/python/src/pagelayer/dbapi/session.py:74`),
and the command trusts the lease's address (`crates/cli/src/gateway_connection.rs:119`, `send` at line 39). From the code, a standby's forwarding and `Cluster::call_gateway` (`crates/client/src/cluster/mod.rs:193`) trust it too.

## Fix

A model that tested the clients and connectors found the same bug independently, and its test is in the same file.

`connect`, the commands and a forwarding standby send the header `pagelayer-database`. A gateway of another database answers `unavailable`, not applied, so the client tries its next address. The internal requests name their database too ([storage-nodes-exchange-addresses](storage-nodes-exchange-addresses.md)).
A stock client is given addresses and no database, so it writes to whichever database serves them unless it sends the header. A `Writer` [learns the name](writer-follows-a-reused-address.md).

## Cost

Protocol: one optional header, which 0.3.0 ignores.
