# `executemany` gives `None` the type of other rows' values, so `coalesce(?, column)` changes stored values

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_executemany_gives_null_the_type_of_other_rows.py`

## Symptom

`executemany("UPDATE t SET rate = coalesce(?, rate) WHERE id = ?", rows)`, with a float in one row and `None` in others, changes the rows that it should keep: 0.123456789012345678 becomes 0.123456789012345680, and 9007199254740993 becomes 9007199254740992. DuckDB keeps them, and so does the package with `execute` or with two rows. There is no error. An INTEGER beside a BIGINT is likewise bound as BIGINT, which `typeof(?)` and `?::BIT` show.

## Cause

`convert_parameter_rows` (clients/python/src/pagelayer/dbapi/values.py:258-266) puts each parameter's values in one Arrow column, so `None` becomes a NULL of type DOUBLE, and the gateway binds it as such. DuckDB binds each `None` as an untyped NULL, which takes the column's type.

## Fix

`executemany` splits its rows into runs with equal parameter types, counting `None` as a type, and sends each run as a batch (dbapi/batching.py). Rows with NULLs at random positions would then need a request each. So a parameter does not split the rows if each of its markers is cast at once: a whole item of `VALUES`, the whole value in `SET column = ?`, or the operand of a cast to a plain type. That exception does not apply to a table with a BIT, UNION or VARIANT column, because those casts depend on their input's type. tests/clients/scripts.txt compares the variants with DuckDB.

## Cost

One request for the target's columns if a parameter has mixed types. 20,000 rows with random NULLs in `VALUES (?, ?, ?)` took 0.2 s. A parameter inside an expression costs one request for each change of its type, and with autocommit each run commits by itself, as each row does in DuckDB.
