# Tokens limited to tables

In 0.1.0 any job's token could drop any table. DuckDB has no privileges, so the gateway must decide.

## Where to check

| Option | Result |
| --- | --- |
| In the front ends, on the SQL text | Rejected: it sees no view, macro, trigger or search path |
| In `Transaction::run` | Rejected: by then the statement holds its barriers, so a refused `DELETE` would still delay the table's writers. A staged load also writes before it gets there |
| Where a plan is made, with the grant inside the operation | Chosen. Merged writes, deferred loads, retries and staged loads all carry operations, so no path needed its own check |

Four uses have no plan, and call the same `Grant`: an append, a prepared statement's description, the table
definition that an HTTP load parses against, and the query in a long query's second engine. That query binds
again on a later snapshot, where a view may differ, and its error text can hold a value.

## What the analysis does not show

- **A trigger's body** is listed as reads only, and **a macro** can shadow a built-in function, also in the guard's own
  queries. Both are refused. A check of their bodies would hold only until a name in them resolves differently.
- **A view's query** is absent from the plan of `CREATE VIEW`, so the view is analyzed once it exists, in the same transaction.
  DuckDB refuses a write inside a view. A name in a view can still resolve to another table later, which changes what a broader token
  reads, and never what it writes.
- **Sequences** are not named, and the binder advances one in `FROM range(nextval('s'))`, before any analysis exists. So the text is
  checked first, and only a call on a qualified literal passes. That missed `FROM range(next_id())` with another token's macro: it was
  refused after the sequence had advanced. A limited token's statement now costs one more engine call, which lists the sequences that its
  names reach without binding it.
- **`DESCRIBE` and catalog functions** are "unknown", as `pragma_storage_info` is, which shows minima and maxima. All are refused.
  Flight SQL's metadata commands run the gateway's own queries, because pandas and JDBC need them.

## Storage

postcard is positional, and a token record is nested in Raft entries and snapshots. A new field would need a second format for
both. The patterns are in a fourth variant of the stored role instead: old state decodes unchanged, and a 0.1.0 process cannot
mistake a limited token for an unlimited one.

Internal methods have an allow-list for limited tokens, so a new method is refused by default.
