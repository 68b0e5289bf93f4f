# Over HTTP, an optional filter compares a JSON array with a list as text

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of clients
- Test: `tests/regressions/test_optional_json_array_filter_compares_as_text.py`

## Symptom

With the parameter `[1, 2]`, `$1 IS NULL OR ids = $1` matches no row whose `ids` is `[1, 2]`, and `$1 IS DISTINCT FROM ids` matches each such row. `ids = $1` is correct. docs/reference/values.md says that an array has the list's type in a comparison. The code before the fixes of JSON parameters has this too.

## Cause

The parameter stays JSON, so DuckDB compares its text `[1, 2]` with `[1,2]`. `list_compared_parameters` (crates/frontend/src/http/list_parameters.rs) does not recognize most of these positions. In the optional filter it does, but `parse_json_request` (http/sql.rs) seems to get no nested type for a parameter that is also an operand of `IS NULL`.

## Fix

The cause was the list of positions, and one type for all occurrences of a parameter. Now each occurrence of an array or object is typed by itself, unless it is cast, indexed or only stored (crates/frontend/src/http/nested_types.rs).
DuckDB describes the statement, and if that leaves the type open, a variant with only that occurrence. A parameter whose occurrences need different types becomes several, so `SET document = $1 WHERE tags = $1` stores JSON and compares a list.
A field of a compared row gets its type as [a string does](http-row-of-strings-compares-as-text.md).

DuckDB infers no type in `ids = (SELECT ?)`, `lists = [?]` or `coalesce(?, [])`. Those are refused with the cast to add. The first check bound a variant with `<=` for each equality, with a VARCHAR and with JSON.
That missed a few comparisons, so [a check of the bound plan](json-array-from-a-subquery-compares-as-text.md) replaced it.

Removing the spaces from the JSON text was rejected: it would change stored documents, and still miss `1.0` against `1` and another order of keys.

## Cost

A statement with such an occurrence takes one description, up to 32 more for occurrences that it leaves open, and up to two for the check. A plain `INSERT ... VALUES` or `SET column = ?` takes none. Not measured.
`coalesce(?, ids)` is now a list and not JSON, and refuses a number that the list's type would round.
