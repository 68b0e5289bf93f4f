# A stock client writes to another database that has taken over a gateway's address

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_stock_client_follows_a_reused_address.py`

## Symptom

An HTTP client had written a row. The gateway at its address was restarted for a clone, and the next write was stored in the clone.

## Cause

The request names no database, and the token is valid for both. This remains after [an earlier fix](writer-follows-a-reused-address.md).

## Left open in 0.3.1

None is possible for a request without a session. Take two histories in which the address passes to the clone, and then one request arrives: in one from the old job, in the other from a new job that means the clone.
The requests have the same bytes, and the cluster has the same state, so any rule either stores the first or refuses the second. These options were examined in the code, and none was built:

| Option | Why it is no fix |
| --- | --- |
| Requiring the header | It breaks every stock client of 0.3.0 |
| Requiring it at an address that has served another database | It refuses the second history for good, such as a clone that replaces its parent behind the same address |
| Refusing to start a gateway at such an address | The operator must be able to override that, and the old job then writes to the clone |
| The database's name in the `authorization` header that ADBC repeats | It covers only that driver. A gateway of 0.3.0 parses each part of that header strictly, so a failback would end every connection |
| A tag of the database in session ids | The random ids of 0.3.0 would look foreign, so the upgrade would end every connection |
| Tokens for one database | That is a new feature, and the tokens in use are valid for all |

## Fix

A request that names no database means the one in the gateway's configuration, so a gateway that serves another by `--database` refuses it. [The decision](../repeated-writes.md) has the options.

## Cost

A clone's stock clients must name it.
