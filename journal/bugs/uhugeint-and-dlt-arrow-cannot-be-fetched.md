# A UHUGEINT, or dlt's Arrow dataset, cannot be fetched

- Id: clients-40
- Section: clients
- Rank: 3
- Status: fixed
- Found by: a model that tested the Python package, and one that tested the leads of earlier testers
- Test: `tests/regressions/test_uhugeint_and_dlt_arrow_cannot_be_fetched.py`

## Symptom

Any query with a UHUGEINT column fails. dlt's `arrow()` and `iter_arrow()` raise AttributeError.

## Cause

The gateway sends decimal256(39, 0), and `import_table` (clients/python/src/pagelayer/dbapi/values.py) gives that to DuckDB's Arrow scan, which refuses it. dlt calls the private method `_submit` of DuckDB's connection, which the package's lacks.

## Fix

`import_table` casts 256-bit decimals to text at any depth, from which DuckDB restores the UHUGEINT. The connection has the part of `_submit` that dlt calls.

## Cost

Not measured.
