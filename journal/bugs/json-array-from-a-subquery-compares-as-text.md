# Over HTTP, a JSON array that a subquery selects can compare with a list as text

- Id: new
- Section: answers
- Rank: 2
- Status: open
- Found by: a model that fixed the parameters of HTTP
- Test: `tests/regressions/test_json_array_from_a_subquery_compares_as_text.py`
- Known issue: Over HTTP, a JSON array or object that a subquery selects without a cast can fail to match an equal list or struct, as in `JOIN (SELECT ? AS ids) USING (ids)`, a set operation, `CASE ... WHEN` or an IN list. Cast the parameter, as in `?::INTEGER[]`.

## Symptom

With the parameter `[1, 2]`, `JOIN (SELECT ? AS ids) USING (ids)` matches no row whose `ids` is `[1, 2]`. Release 0.3.0 does the same, and so does DuckDB with a JSON value.

## Cause

DuckDB infers no type for the parameter, so it is JSON, and DuckDB casts the list to JSON. The [check for such casts](optional-json-array-filter-compares-as-text.md) replaces the operators of equality, and these forms have none.
It also finds nothing if another equality of the statement has no order, such as that of an integer and a text column.

## Fix

None. A stand-in of a UNION type was tried, in the hope that its cast from a list fails in the binder. It binds in all these forms.
Refusing each array without an inferred type would refuse `WITH p AS (SELECT ? AS document)`, which the manual promises to be JSON. An exact check needs the bound plan, which a description lacks.

## Cost

None.
