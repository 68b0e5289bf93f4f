# A write is misread if its list of common table expressions ends with a comma

- Id: new
- Section: clients
- Rank: 2
- Status: fixed
- Found by: a model that tested the fixes of the Python package
- Test: `tests/regressions/test_trailing_comma_after_cte_hides_the_verb.py`

## Symptom

`WITH a AS (SELECT 1), INSERT INTO t FROM a` stores its row, but returns `[]` instead of `[(1,)]`. If `a` reads a DataFrame or a local file, an INSERT, UPDATE or DELETE fails with "Table with name df does not exist" or a permission error. DuckDB 2.0 and release 0.3.0 run these statements.

## Cause

[The fix for names like a verb](cte-name-is-taken-for-the-verb.md) takes every word after a comma for a name (`analyze_statement` in clients/python/src/pagelayer/dbapi/syntax.py), but DuckDB accepts a trailing comma.

## Fix

A verb after a comma is a name only if AS or USING follows it or its column list.

## Cost

None.
