# `executemany` gives `None` the type of other rows' values, so `coalesce(?, column)` changes stored values

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_executemany_gives_null_the_type_of_other_rows.py`
- Known issue: `executemany` of `pagelayer.connect` binds `None` with the type of the other rows, so `SET c = coalesce(?, c)` beside floats rounds long DECIMAL and BIGINT values. Cast the parameter, or call `execute` for each row.

## Symptom

`executemany("UPDATE t SET rate = coalesce(?, rate) WHERE id = ?", rows)`, with a float in one row and `None` in others, changes the rows that it should keep: 0.123456789012345678 becomes 0.123456789012345680, and 9007199254740993 becomes 9007199254740992. DuckDB keeps them, and so does the package with `execute` or with two rows. There is no error. An INTEGER beside a BIGINT is likewise bound as BIGINT, which `typeof(?)` and `?::BIT` show.

## Cause

`convert_parameter_rows` (clients/python/src/pagelayer/dbapi/values.py:258-266) puts each parameter's values in one Arrow column, so `None` becomes a NULL of type DOUBLE, and the gateway binds it as such. DuckDB binds each `None` as an untyped NULL, which takes the column's type.

## Fix

Not attempted yet. Use the batch only where each marker is a bare item of `VALUES`, or split it into runs of rows with equal types, counting `None` as a type.

## Cost

Not measured.
