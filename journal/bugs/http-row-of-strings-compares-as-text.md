# Over HTTP, an equality of rows compares a string parameter as text

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_json_list_parameter_is_rounded.py`
- Known issue: Over HTTP, as in DuckDB, `(id, time) = (?, ?)` compares a string parameter with the column's text, so `2026-01-01T00:00:00` matches no row. Cast the parameter, or compare each column by itself.

## Symptom

The query returns no row, although `id = ? AND time = ?` does. JSON has no other way to send a time.

## Cause

For an equality of rows, DuckDB casts the other field to text.

## Fix

Not attempted, for lack of time. DuckDB describes no type for such a parameter, so HTTP would need [the PostgreSQL port's inference](row-equality-compares-text.md), which gives PostgreSQL's types.

## Cost

None.
