# A value between two `unnest` calls in a set operation is refused, or makes its column text

- Id: new
- Section: answers
- Rank: 2
- Status: fixed
- Found by: a model that tested the clients and connectors
- Test: `tests/regressions/test_value_between_unnest_calls_has_no_type.py`

## Symptom

`SELECT unnest(ARRAY[1, 2]), $1, unnest(ARRAY[1, 2]) UNION ALL SELECT id, name, 3 FROM orders` fails with "could not determine the type of parameter $1". So does the query with each `unnest` in a scalar subquery. Both work in PostgreSQL and on 0.3.0, so this is a regression.
With `'7'` there, and 10 in the other branch, the column is text and its maximum is '7', as on 0.3.0. With one `unnest`, the value has the right type.

## Cause

[The fix for expanded columns](value-after-expanded-columns-gets-wrong-type.md) counts every item that contains `unnest(` as an expansion (crates/frontend/src/postgres/binding/set_operations.rs:260 and 290). Only the `unnest` of a struct outside a subquery gives several columns. A value between two such items gets `Column::Unknown`.

## Fix

If another branch has no expansion and as many items, each expansion gives one column, so the value has a position. If every branch has an expansion, a value between two still needs a cast.

## Cost

None.
