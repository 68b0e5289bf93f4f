# Over HTTP, an equality of rows compares a string parameter as text

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_http_row_of_strings_compares_as_text.py`

## Symptom

The query returns no row, although `id = ? AND time = ?` does. JSON has no other way to send a time.

## Cause

For an equality of rows, DuckDB casts the other field to text.

## Fix

A string, array or object parameter that is a field of a compared row becomes `CASE WHEN true THEN ? ELSE other END`, where `other` is the other row's field (crates/frontend/src/http/row_parameters.rs). DuckDB then gives it the type that it has in `other = ?`, and removes the CASE.
That covers `=`, `<>`, `IS DISTINCT FROM`, IN lists and `CASE ... WHEN`, nested rows, and a struct column as the other row. It needs no description.
[The PostgreSQL port's inference](row-equality-compares-text.md) was not reused, because it gives PostgreSQL's types, which have no structs.

A list or struct literal around a string parameter, as in `times = [?]`, is [another bug](http-string-in-a-list-compares-as-text.md).

## Cost

The name of a result column without an alias shows the CASE. A string that is no value of the other field's type is now an error, as in `other = ?`. Speed was not measured.
