# Over HTTP, an equality with a list or struct literal compares a string parameter as text

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that fixed the parameters of HTTP
- Test: `tests/regressions/test_http_row_of_strings_compares_as_text.py`
- Known issue: Over HTTP, as in DuckDB, `times = [?]` and `key = {'time': ?}` compare a string parameter with the column's text, so `2026-01-01T00:00:00` matches no row. Cast the parameter, or send the whole list or struct as one parameter.

## Symptom

The query returns no row, although `times = ?` with the array `["2026-01-01T00:00:00"]` does.

## Cause

A string in a list or struct literal is a VARCHAR, and for an equality DuckDB casts the other side to that type.

## Fix

Not attempted. [The rewrite of rows](http-row-of-strings-compares-as-text.md) takes the type from a field of the other operand. Beside a list or struct literal, that operand is often a JSON column, whose field would require the string to be JSON. So this needs the operand's type first.

## Cost

None.
