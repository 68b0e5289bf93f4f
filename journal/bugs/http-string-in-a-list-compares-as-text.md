# Over HTTP, an equality with a list or struct literal compares a string parameter as text

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that fixed the parameters of HTTP
- Test: `tests/regressions/test_http_row_of_strings_compares_as_text.py`

## Symptom

The query returns no row, although `times = ?` with the array `["2026-01-01T00:00:00"]` does.

## Cause

A string in a list or struct literal is a VARCHAR, and for an equality DuckDB casts the other side to that type.

## Fix

The request is refused with the cast to add, by [the check of the bound plan](json-array-from-a-subquery-compares-as-text.md). It compares the casts of items to VARCHAR with a string and with NULL for each string parameter inside a list, struct or map literal.
Items of the types VARCHAR, ENUM and JSON need no cast. The variants have the values of short strings, because `key[?]` does not bind without its field name.

[The rewrite of rows](http-row-of-strings-compares-as-text.md) was not extended: the other operand is often a JSON column, whose field would require the string to be JSON.

## Cost

Such a statement takes one more description, unless it is a plain `INSERT ... VALUES`. Not measured. `dates = [?]` needs the cast even for a string in DuckDB's own format, which matched before.
