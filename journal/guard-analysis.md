# A guard that fails closed

## Problem

The guard read the bound plan, and assumed the worst *tables* when DuckDB serialized none. It did not assume the worst *operators*, so
`WITH c AS (COPY ...) PIVOT ...` wrote a file. Reading DuckDB's parser and binder showed the other gaps:

| Form | What the plan missed |
| --- | --- |
| PIVOT without an IN list; some ADD COLUMN | They expand into several statements, which have no plan. EXPLAIN of a PIVOT runs its source |
| Parameters of undetermined types | They were replaced by NULL, and the binder can fold `(subquery) + NULL` away (from the source, not run) |
| SET | The binder evaluates the value, once for the check and again for the execution |
| `query_table(expression)` | The same, for the table's name |
| `FROM range(nextval('s'))` | The binder advances the sequence and leaves a constant. DuckDB then invalidates the database at the commit of the read-only transaction |
| CHECK constraints, `ALTER ... USING`, foreign keys | They are not bound into the plan |

## Options

| Option | Result |
| --- | --- |
| Rewrite PIVOT with `IN (NULL)` | Rejected: the outer query names the pivot's columns, so it does not bind |
| Use DuckDB's dependency tracking | Rejected: it omits built-in functions, so `query_table` and `random` stay invisible |
| Read all view and macro definitions for each catalog version | Rejected: `duckdb_functions()` takes 15 to 21 ms, and every connection would pay that after each DDL statement |
| Keep the names that each definition mentions, and only ever add to them | Chosen. It needs no versions and covers every transaction's catalog. A stale entry can only widen an analysis, and a refusal is confirmed against the catalog |

A statement without a plan reads every table whose name it reaches, in any schema. A column with a table's name therefore counts as a read.
`PREPARE` stays refused: DuckDB serializes no plan of `EXECUTE`, and every driver has parameters.

## An INSERT from a partitioned table into itself

DuckDB runs the branches of a `UNION ALL` in turn, so the scan of the newest partition sees the rows that the earlier branches inserted.

| Source of 300,000 rows, with RETURNING | Rows inserted |
| --- | --- |
| Unchanged, or with `OFFSET 0` | 600,000 |
| In a MATERIALIZED common table expression | 543,712 to 570,336. This was the first fix, and a test with 6,000 rows passed: DuckDB 2.0 streams such an expression |
| `ORDER BY row_number() OVER ()` | 300,000, in order. Chosen |

## Planning once

Each connection keeps up to 64 approved statements while a process-wide catalog version is unchanged. Text alone does not help a client that
writes literals into its SQL, so such an INSERT takes the analysis of `INSERT INTO table DEFAULT VALUES` and is only bound.

## What an independent reader found

About 100 statements ran with a token that is limited to some tables. The bound plan hid no read of rows and no write. The analysis by names did:
a renamed partitioned table keeps its partitions' names, `query_table('main.a-b')` needs no quotes, and a trigger can write to its own table's name in another schema.
`setseed()` looked like a plain query, so its seed stayed on a pooled connection, where `uuid()` then repeats. It now counts as session state.

Macros in indexes and generated columns are refused by name, in every schema. The plan's dependencies were rejected for this: they mix in the macros of
checks and defaults, and say nothing of another search path. Refusing each macro with a built-in's name was rejected because `add` is one.

`duckdb_dependencies()` shows the same row for a table that owns a sequence and for one that only calls it in a default. A probe with a second sequence
cannot be undone: dropping an owned sequence drops its owner. Partitioning therefore drops the defaults, looks, and restores them.

A writer could still write a file: `WITH c AS (COPY main.as TO ...) PIVOT ...` has no plan, and the search for `TO` skipped it as an alias. The clause search now
knows that `AS` can be a name, and the check for `COPY` no longer depends on that search. A nested `WITH materialized(a) AS (...) DELETE` hid its verb in the same way, and emptied a protected table.
A nested `WITH` that leads to no known verb is now refused when there is no plan.
