# `ORDER BY ... LIMIT` returned the wrong row after a DELETE or an UPDATE

- Id: answers-2
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the previous release
- Test: `tests/regressions/test_top_row_is_wrong_after_delete.py`

## Symptom

`SELECT id FROM events ORDER BY id DESC LIMIT 1` gave 122879 instead of 199999 after an outlier was deleted, on the gateway, on the service and in the package's readers.
`CREATE TABLE AS` with that query stored the wrong value, also after an UPDATE of the outlier.

## Cause

DuckDB's optimizer rule `row_group_pruner` takes a row group's minimum and maximum for values that exist. Stock DuckDB 1.5.6 and 2.0.1 give the same row; 1.4.5 has no such rule.

## Fix

Every engine, `Reader`, `SharedReader` and the local instance of `connect` disable the rule. A reader's own `disabled_optimizers` is extended. A stock connection to a mount needs the setting, which the manual names.

## Cost

The same rule orders the row groups of a top-N scan, and DuckDB cannot disable only its pruning. In embedded DuckDB with 4 threads on a busy machine, the newest 10 of 30 million rows
took 4 to 7 ms with the rule, and 89 to 151 ms without it (three alternating runs). Such a query now reads the whole table unless it has a lower bound.
