# Over HTTP, a JSON array that a subquery selects can compare with a list as text

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that fixed the parameters of HTTP
- Test: `tests/regressions/test_json_array_from_a_subquery_compares_as_text.py`

## Symptom

With the parameter `[1, 2]`, `JOIN (SELECT ? AS ids) USING (ids)` matches no row whose `ids` is `[1, 2]`. Release 0.3.0 does the same, and so does DuckDB with a JSON value.

## Cause

DuckDB infers no type for the parameter, so it is JSON, and DuckDB casts the list to JSON. The [check for such casts](optional-json-array-filter-compares-as-text.md) replaces the operators of equality, and these forms have none.
It also finds nothing if another equality of the statement has no order, such as that of an integer and a text column.

## Fix

The check now reads the bound plan, so it no longer depends on operators. If a described statement contains a certain comment, the engine counts the casts of a nested value to JSON in its plan, and returns the number in the parameter schema's metadata (crates/engine-protocol/src/text_casts.rs).
The front end describes the statement with a JSON for each array without an inferred type. If that has such casts, and the variant with a VARCHAR has fewer or does not bind, the request is refused with the cast to add. A variant that DuckDB cannot plan shows no cast.

Tried or rejected: a stand-in of a UNION type, in the hope that its cast from a list fails in the binder, binds in all these forms. Refusing each array without an inferred type would refuse `WITH p AS (SELECT ? AS document)`, which the manual promises to be JSON.

## Cost

The check takes one description with one more plan, or two if the statement has such a cast. Not measured. A statement that takes a field of such a parameter with a dot, and also casts any list to JSON, needs `?::JSON`, because its variant with a VARCHAR does not bind. No message changed its format.
