# A bare `::numeric` rounded the values beside it, and overflowed in products

- Id: answers-4
- Section: answers
- Rank: 1
- Status: fixed
- Found by: a model that tested the PostgreSQL port
- Test: `tests/regressions/test_numeric_cast_rounds_other_values.py`

## Symptom

`SELECT price ... UNION ALL SELECT NULL::numeric` turned 12.50 into 13. The product of two such casts of floats failed from 100 on.

## Cause

The port widened each operand to 38 digits. If a common type would need more, DuckDB drops decimal places. A float became DECIMAL(38, 18), so a product had 36 places.

## Fix

- The cast adds `0::DECIMAL(19, 0)`, which gives about 20 digits before the point. The operand's own width would not do: DuckDB multiplies narrow decimals with 18 digits.
- No width is safe, because a sum always has 38 digits. So the port marks such a statement with a comment, and the engine refuses it if its bound plan has an implicit cast that drops decimal places
  (`reader/decimal_rounding.rs`). The plan does not say which casts are implicit; their positions in the text do. A constant whose lost places are zeros passes.
- After an overflow in a product, the query runs again with 9 places, and fails if a value has more. Always using 9 places would refuse or round values that work today.

The check cannot see a statement without one plan, such as PIVOT, a statement other than SELECT, or a rounded field of a struct. An overflow after the first rows were sent stays an error.
The check refuses by types, so it also refuses a query whose values would have survived.

## Cost

Each uncached execution of such a statement serializes its syntax and its plan once more, or twice with an analysis. Not measured. Its decimal columns report no precision and scale.
