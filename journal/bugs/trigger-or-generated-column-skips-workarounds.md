# Triggers, generated columns and enums miss the workarounds for DuckDB's planner

- Id: new
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the gateway's writes and the storage nodes
- Test: `tests/regressions/test_trigger_or_generated_column_skips_workarounds.py`

## Symptom

`WHERE year = 2020` counted 0 of 366 rows, if `year` was generated from a TIMESTAMP_NS column. So did a trigger that an ingest or an `INSERT ... VALUES` fired, and such a trigger's update from `'1 month'` to `'30 days'` was lost.
`CREATE TYPE ... AS ENUM` with that filter got no members. Release 0.3.0 has no workarounds at all.

## Cause

A statement is suspected by the words that it reaches, and a table's name reached none of its generated columns. A small ingest and an `INSERT` of literal rows ran without an analysis of their own. Definitions were exempt.

## Fix

A table's name reaches the suspicious words of a table with generated columns (`guard/expansion.rs`). An ingest into a table with triggers always goes through a temporary table and an ordinary `INSERT`, as [a large one](large-ingest-fires-statement-trigger-twice.md) did.
An `INSERT` whose template needs a workaround is analyzed itself, and `CREATE TYPE` is no longer exempt. Other definitions stay exempt, because an index must not bind a temporary macro.

## Cost

A small ingest into a table with triggers takes three more statements. A statement on a table with such generated columns is planned once more. Not measured.
