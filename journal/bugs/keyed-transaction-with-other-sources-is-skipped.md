# A keyed transaction is skipped if its key is reused after a `USE` that changes only its sources

- Id: new
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that checked the changed tests and the fixed entries
- Test: `tests/regressions/test_keyed_transaction_with_other_sources_is_skipped.py`

## Symptom

`INSERT INTO a.totals SELECT id FROM orders, a.rates, b.rates` committed with a key after `USE a`. After `USE b`, it reads another `orders`, but the commit was acknowledged as a duplicate.

## Cause

A commit's tag covers the written schemas of each statement, but only the set of the read ones. This remains after [an earlier fix](keyed-transaction-over-two-schemas-is-skipped.md).

## Fix

Sets of tables or schemas prove nothing: `FROM orders, a.orders, b.orders` has the same ones after either `USE`, and macros, sequences, types and `current_schema()` are in no such set. The new test showed that autocommit statements were skipped for those too.

Two attempts with the same text and values are now the same request only with a proof (`request/name_resolution.rs`): each write had the same search path, or the same bound plan. Any other is refused with `key_reused` and an unknown outcome.
The first proof confirms a true retry whatever its first attempt has changed, and the second one qualified names under another path. The engine hashes the plan (`guard/binding_hash.rs`), or the search path if the plan leaves a name unbound.

An autocommit statement compares that hash too, when it decides whether its session's path matters. A repeated script's first attempt may not have bound, so it matches every path only if it names no view or sequence of `main`, and no macro or type.

A tag of each statement's read tables was rejected for the reason above. The search path alone would refuse the retry of qualified names in a new session.

## Cost

A transaction with SQL and a user's key always has a second row in the key table. A transaction in a session with state reads its search path once, and each analysis of a write hashes its plan; not measured.
An `ALTER`, a statement without a plan, or a write to a table that has got a new partition is confirmed only under the first attempt's search path. Two different paths or plans share their bits of the tag with a probability of about 2^-20.
