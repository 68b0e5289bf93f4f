# POSITIONAL JOIN of a partitioned table pairs the wrong rows

- Id: answers-22
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the documented limitations
- Test: `tests/regressions/test_positional_join_of_partitions_pairs_wrong_rows.py`
- Known issue: On a stock connection to a mount, POSITIONAL JOIN reads a partitioned table on its left in no defined order, so it pairs the wrong rows. Put that table on the right, or join on a key. Servers and `reader.execute` refuse it.

## Symptom

400,000 to 800,000 of 800,000 rows that one writer stored in order are mismatched, differently on the gateway and the service.

## Cause

DuckDB streams the branches of a UNION ALL into the left input of that join in any order. Embedded DuckDB shows it on a plain view.

## Fix

Gateways and query services refuse the join if its left input streams a union of partitions (`crates/engine/src/guard/positional_join.rs`). The right input, and a left one below `ORDER BY` or `LIMIT`, were in order in 6 of 6 embedded runs each, and are accepted.

The `execute` of the package's readers refuses it too (clients/python/src/pagelayer/positional_joins.py).

A stock connection to a mount runs its own DuckDB on the stored view, so the bug is open there. A sort in the view would slow down every query, and was not tried.

## Cost

A query service does not cache a query that has the word `POSITIONAL` and reaches a partitioned table. Not measured.
