# A dense union whose type ids are not its members' indexes is stored as NULL

- Id: writes-31
- Section: writes
- Rank: 2
- Status: fixed
- Found by: a model that reviewed the design
- Test: `tests/regressions/test_dense_union_values_become_null.py`

## Symptom

An ingest of 10, 'twenty' and 30 with the type ids (1, 0) stores three NULLs. Embedded DuckDB refuses dense unions.

## Cause

`convert_array` (crates/duckdb/src/normalize.rs) makes the union sparse and keeps its ids. DuckDB's importer takes an id for a member's index.

## Fix

`normalize_type` numbers each union's type ids by index, and `convert_union` rewrites the values' ids. `convert_array` now converts the children of nested types itself, so that holds at any depth.
Sparse unions, whose members were exchanged, are correct too, and a nested dense union, which was refused, is stored.

ADBC 1.13 itself cannot send a dense union with the type id 127.

## Cost

One more pass over the type ids of a union that needs a conversion. Not measured.
