# Over HTTP, an optional filter compares a JSON array with a list as text

- Id: new
- Section: clients
- Rank: 2
- Status: open
- Found by: a model that tested the fixes of clients
- Test: `tests/regressions/test_optional_json_array_filter_compares_as_text.py`
- Known issue: Over HTTP, a JSON array can fail to match an equal list in `$1 IS NULL OR ids = $1`, in `coalesce`, in a row, after `CASE`, or to the left of `IS DISTINCT FROM`, `IN` or `NOT BETWEEN`. Cast the parameter, as in `$1::INTEGER[]`.

## Symptom

With the parameter `[1, 2]`, `$1 IS NULL OR ids = $1` matches no row whose `ids` is `[1, 2]`, and `$1 IS DISTINCT FROM ids` matches each such row. `ids = $1` is correct. docs/reference/values.md says that an array has the list's type in a comparison. The code before the fixes of JSON parameters has this too.

## Cause

The parameter stays JSON, so DuckDB compares its text `[1, 2]` with `[1,2]`. `list_compared_parameters` (crates/frontend/src/http/list_parameters.rs) does not recognize most of these positions. In the optional filter it does, but `parse_json_request` (http/sql.rs) seems to get no nested type for a parameter that is also an operand of `IS NULL`.

## Fix

None yet. Remove the spaces from a parameter that stays JSON beside a list, or probe each occurrence of a marker by itself.

## Cost

Not measured.
