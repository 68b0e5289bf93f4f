# Describing a table

## Problem

An append is cast to its table's description, which each term reads again. That took three catalog functions, twice: once to find the table's lock, and once under it.
DuckDB pushes the name filter into those functions, but still evaluates it for every table of the schema: 40 ms for each call with 10,000 tables.

## Result

Each job sends one row to its own table of 30 columns. The cluster and the clients share three cores of a busy machine. Three alternated runs, in seconds, as the median job and the slowest:

| Load | 0.3.1 | Now |
| --- | --- | --- |
| Write gap of a failover, 120 jobs, 10,000 tables | 33.0, 35.2, 30.0; slowest 35.2, 38.3, 32.6 | 3.4, 3.0, 4.0; slowest 3.7, 3.3, 4.4 |
| First appends of 1,000 jobs to 1,000 tables | 27.4, 34.1, 30.5; slowest 32.5, 39.7, 34.6 | 1.8, 1.8, 1.9; slowest 3.3, 3.6, 3.3 |
| Write gap of a failover, those 1,000 jobs | 33.7, 35.0, 35.5 | 2.7, 3.7, 2.7; slowest 5.0, 6.4, 5.8 |

What remains of the first gap is the lease, and 1.2 to 2.1 s in which the engine opens the catalog. Embedded DuckDB takes 1.3 s for that.
The description, its single reading, and the omitted index check at the start were not measured apart.

## Options

| Option | Verdict |
| --- | --- |
| Read all descriptions in one query when a term starts | Not built: every failover would format every table, and each DDL statement would need a refresh |
| DuckDB's C API | It has names and types, but no default, constraint, index or trigger |
| Keep a set of the tables with an index or a trigger | Not built: a statement that missed the set would let an append violate a unique index after its acknowledgment |
| `duckdb_indexes()`, whose cost follows the index count | It can name the wrong table beside a rename ([dbt-threads](dbt-threads.md)). It only rules out the indexes of a whole schema |
| `pragma_table_info` and the plan of an `UPDATE` of every column | Chosen. The plan has the constraints, and deletes and inserts if a column is indexed |

The plans of three writes would also show the triggers, but binding a trigger can advance a sequence. `duckdb_triggers()` takes 7 ms for 10,000 tables, so its result is kept for each catalog version.

These still scan the catalog: a table that cannot take the append path, a table with a list in a schema that has an index, and any description inside a transaction.
