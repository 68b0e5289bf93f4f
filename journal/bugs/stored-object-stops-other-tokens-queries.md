# One stored object of any writer stopped other tokens' queries

- Id: answers-15
- Section: answers
- Rank: 1
- Status: fixed
- Found by: models that tested the PostgreSQL port and overload
- Test: `tests/regressions/test_stored_object_stops_other_tokens_queries.py`

## Symptom

A view `billing.orders` that calls `nextval` made the services refuse queries of `main.orders`, and one named `"select"` all queries. A table of 33,000 columns broke `pg_class`. An empty table with 5,000 nested levels kept the services from opening the database.

## Cause

The guard matched every word with the views of every schema. The PostgreSQL catalog cast each column's number to `int2`. Named types let short statements build a type of any depth.

## Fix

- A view or a table counts only if its schema is named, is `main`, or is on the search path. Reserved words and operators name nothing. If a query still reaches a sequence through a view, DuckDB's parser decides which of its words, and of its views' words, are tables.
- The PostgreSQL catalog lists a table's first 32,767 columns.
- A stored type may have 100 nested levels. Where the plan lacks the type, the table is checked after the statement, before its commit. An existing deep table can be dropped on the gateway.

Letting DuckDB refuse the sequence on a service was the suggested fix. The binder evaluates `range(nextval('s'))` by itself, and the commit then invalidates a read-only database, so the guard must refuse first.
Writes and PIVOTs of limited tokens keep a narrower form: see [its entry](column-name-counts-as-view-or-table.md). Nothing limits the size of the whole catalog, so very many wide or deep tables can still exceed a service's memory.

## Cost

A statement that reaches a sequence through a view reads the catalog's definitions again in its analysis. Not measured.
