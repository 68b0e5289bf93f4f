# A MERGE into a partitioned table inserts duplicates if its source can choose among rows

- Id: new
- Section: writes
- Rank: 1
- Status: fixed
- Found by: a model that tested tables with many partitions
- Test: `tests/regressions/test_partitioned_merge_evaluates_its_source_twice.py`

## Symptom

A table had every key of a `MERGE`'s source, so a plain table only gets updates. The partitioned table gained a second row for each source row instead. No fault is needed, and 0.3.0 does the same.

With a million rows and four threads, these statements were acknowledged. Each gave the right counts on a plain table in 6 of 6 runs.

| Statement | Wrong runs | Effect |
| --- | --- | --- |
| `MERGE ... USING (SELECT ... ORDER BY day LIMIT 1000)` | 3 of 6 | 1,000 duplicates, and no update |
| `UPDATE t ... WHERE id IN (SELECT id FROM t WHERE ... ORDER BY day LIMIT 1000)` | 3 of 6 | No row is updated |
| `DELETE FROM t WHERE id IN (SELECT ... FROM other ORDER BY day LIMIT 1000)` | 3 of 6 | No row is deleted |

A `MERGE` also made duplicates with `DISTINCT ... LIMIT`, `GROUP BY ... LIMIT` and `any_value`. The test's `LIMIT` over a join fails on every run, with 100 rows and even with one thread.

## Cause

`modify_staged_rows` in `crates/engine/src/writer/partition/execution.rs` evaluates the source once for each partition, to find the rows that it copies to a staging table. It evaluates the source again when it runs the statement on that table.
A row that only the last evaluation chooses is not in the staging table, so it does not match. `modify_rows` and `delete_rows` also evaluate a subquery once for each partition.

The guard refuses only volatile functions and samples. It takes any other query for repeatable, but ties depend on the threads, and a join's order on the columns that are read.

## Fix

No query is taken for repeatable any more. On a table with several partitions:

- An `UPDATE` or `DELETE` with a source or a subquery runs as one query over all partitions (`partition/changes.rs`). It stores the row ids and the new values in a temporary table, and each partition is changed from that.
- A `MERGE` stores each operand of its source that is not a table (`partition/sources.rs`). The search for rows ignores the conjuncts of `ON` that have a subquery, so it finds a superset.
- Any other form copies all rows to the staging table, and runs once there: a lateral subquery, a join in parentheses, an `ASOF` join or a `PIVOT` as the source, a common table expression with several readers,
  a subquery under `OR` in `ON`, and `SET (a, b) = (SELECT ...)`.

The original script also accepted a refusal; the test does not. `tests/data/partition_statements.txt` has each form, and compares it with a plain table.

## Cost

The changes or the source take temporary memory or disk. The forms in the last item rewrite the whole table. An `UPDATE` that reads its table no longer moves rows.
In one run on a loaded machine, with 12 million rows in four partitions, a `DELETE` of 7 million by a subquery took 0.78 s (0.3.0: 0.27 s), and an `UPDATE` of the other 5 million 1.61 s (0.61 s).
Statements that change 1,000 rows took at most 0.2 s on both.
