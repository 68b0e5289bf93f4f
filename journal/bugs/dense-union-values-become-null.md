# A dense union whose type ids are not its members' indexes is stored as NULL

- Id: writes-31
- Section: writes
- Rank: 2
- Status: open
- Found by: a model that reviewed the design
- Test: `tests/regressions/test_dense_union_values_become_null.py`
- Known issue: An ingest of an Arrow dense union whose type ids are not 0, 1, ... in member order succeeds, but stores NULL for its values. Number the type ids in member order.

## Symptom

An ingest of 10, 'twenty' and 30 with the type ids (1, 0) stores three NULLs. Embedded DuckDB refuses dense unions.

## Cause

`convert_array` (crates/duckdb/src/normalize.rs) makes the union sparse and keeps its ids. DuckDB's importer takes an id for a member's index.

## Fix

Not attempted yet. Renumber the ids, or refuse such a union, at any depth. A sparse union with those ids gets its members exchanged, as in embedded DuckDB.

## Cost

Not measured.
